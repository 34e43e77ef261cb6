/*
 * Agreement in the input log, with take-over, lost disks and one change of members. docs/internals/input-log.md
 * describes the protocol. check.sh sets the bounds (BALLOTS <= 3, ENTRIES <= 2, CHANGE <= 1, LOSSES) and
 * plants the faults. founding.pml has the generations. With START_CHANGED the search begins where the change has just been committed.
 * SUPPORT also checks which members a leader may count on.
 *
 * Epoch 0 has members 0, 1 and 2. The entry STOP ends it, and epoch 1 has members 0, 1 and 3.
 *
 * Messages are not queued. Once a ballot exists, any member may act on it at any later time or never, which
 * covers loss, delay, reordering and duplication. A leader's whole future log is chosen when it takes over,
 * and members accept longer and longer prefixes of it, so a member's log is a ballot and a length. Each step
 * stands for a synced write.
 *
 * Some things need no step of their own:
 * - An old disk is an empty one that has accepted an old ballot again, and knows that it is a copy.
 * - A restart that keeps the disk only makes a member do less, which any member is free to do.
 * - So does learning of epoch 1 before meeting one of its ballots, which outrank all of epoch 0.
 * - So does a member that is gone for good. To do without its answer is to take that of an empty disk.
 * - So does a campaign that is abandoned. Instead, a candidate does not promise, stand or lose its disk.
 */

#ifndef SUPPORT
#define SUPPORT 0
#endif

#define OUT     2
#define IN      3
#define NOBODY  9
#define STOP    15

mtype = { campaigning, leading, abandoned };

typedef Ballot {
  mtype state;              /* 0 while unused */
  bit epoch;
  byte leader;              /* with SUPPORT: the member that won it, until that loses its disk */
  byte admitted;            /* a bit for each non-voter that has not restarted since the campaign began */
  byte answered, voters;    /* the promises so far, */
  byte best, best_length;   /* and the best log among them */
  byte base, length;        /* how many entries the leader inherited, and how many it will have */
  byte entry[2];
  byte vote[4]              /* the length that each node voted for, while that still matters */
};

typedef Node {
  bit voter;
  byte promised;            /* a rank */
  byte accepted, length;
  byte campaign             /* a ballot, or 0 */
};

Ballot ballot[4];           /* ballot 0 leads from the start */
Node node[4];

byte committed[2];
byte epoch_start;           /* of epoch 1, or 0 while the change is not committed */
byte stale = NOBODY;        /* the one member whose disk may be behind what it once said */
bit released;               /* the change was committed, at a time when neither member that stays was stale */
byte losses;
hidden byte i, j, count;

#define rank(b)          (ballot[b].epoch * 8 + (b))
#define weight(b, k)     (rank(b) * 4 + (k))
#define ends_epoch(b, k) (ballot[b].epoch == 0 && (k) > 0 && ballot[b].entry[((k) + 1) % 2] == STOP)
#define admits(b, n)     (ballot[b].admitted & (1 << (n)))
#define member(n, e)     ((n) != ((e) -> OUT : IN))
#define idle(n)          (node[n].campaign == 0)
#define meets(n, b, in_state) (ballot[b].state == in_state && member(n, ballot[b].epoch))

inline forget_admissions(n) {
  for (i : 0 .. 3) { ballot[i].admitted = ballot[i].admitted & ~(1 << n) }
}

/* Any unused number will do, since a member that lost its disk may start lower than before. */
#define may_stand(n, b, e) (b <= BALLOTS && ballot[b].state == 0 && idle(n) && member(n, e) && \
                            (e == 0 || epoch_start > 0) && e * 8 + b > node[n].promised)
inline stand(n, b, e) {
  node[n].campaign = b;
  ballot[b].state = campaigning;
  ballot[b].epoch = e;
  for (i : 0 .. 3) { ballot[b].admitted = ballot[b].admitted | ((1 - node[i].voter) << i) }
}

#ifdef CAMPAIGN_OUTLIVES_PROMISE
#define free_to_promise(n, b) (node[n].campaign != b)
#else
#define free_to_promise(n, b) idle(n)
#endif
#define may_promise(n, b) (meets(n, b, campaigning) && rank(b) > node[n].promised && free_to_promise(n, b) && \
                           !(ballot[b].answered & (1 << n)))
inline promise(n, b) {
  node[n].promised = rank(b);
  ballot[b].answered = ballot[b].answered | (1 << n);
  ballot[b].voters = ballot[b].voters + node[n].voter;
  if
  :: weight(node[n].accepted, node[n].length) > weight(ballot[b].best, ballot[b].best_length) ->
     ballot[b].best = node[n].accepted; ballot[b].best_length = node[n].length
  :: else
  fi
}

/* Each leader's own entries have their own value. With k > 0, the kth entry changes the members. */
inline plan_entries(b, k) {
  i = ballot[b].base;
  do
  :: i < ENTRIES && !ends_epoch(b, i) -> ballot[b].entry[i] = (i + 1 == k -> STOP : b + 1); i++
  :: else -> break
  od;
  ballot[b].length = i;
  ballot[b].state = leading
}

#define both_answered(b) (ballot[b].answered & (ballot[b].answered - 1))
#define may_lead(n, b, k) (b > 0 && node[n].campaign == b && rank(b) > node[n].promised && \
                           (ballot[b].voters + node[n].voter >= 2 || both_answered(b)) && \
                           (k == 0 || CHANGE && ballot[b].epoch == 0))
#define holds_change(b, k) (ballot[b].epoch == 1 || ends_epoch(b, k))
inline lead(n, b, k) {
  promise(n, b);
  if
  :: ballot[b].epoch == 1 && !holds_change(ballot[b].best, ballot[b].best_length) ->
     assert(false)
  :: else ->
     ballot[b].base = ballot[b].best_length;
     assert(ballot[b].epoch == 0 || ballot[b].base >= epoch_start);
     for (i : 0 .. ballot[b].base - 1) { ballot[b].entry[i] = ballot[ballot[b].best].entry[i] }
     plan_entries(b, k);
     ballot[b].leader = SUPPORT * n
  fi;
  ballot[b].answered = 0; ballot[b].voters = 0; ballot[b].best = 0; ballot[b].best_length = 0;
  node[n].campaign = 0
}

#define voted(n, b, k)  (ballot[b].vote[n] >= k)
#define two_voted(b, k) (voted(0, b, k) + voted(1, b, k) + voted(2, b, k) + voted(3, b, k) >= 2)
#ifdef ANY_TWO_CHANGE_MEMBERS
#define commits(b, k) two_voted(b, k)
#else
#define commits(b, k) (ends_epoch(b, k) -> voted(0, b, k) && voted(1, b, k) : two_voted(b, k))
#endif
inline count_votes(b) {
  for (count : 1 .. ballot[b].length) {
    if
    :: commits(b, count) ->
       for (i : 0 .. count - 1) {
         assert(committed[i] == 0 || committed[i] == ballot[b].entry[i]);
         committed[i] = ballot[b].entry[i]
       }
       epoch_start = (ends_epoch(b, count) -> count : epoch_start)
    :: else
    fi
  }
}

/* Votes for what is committed can change nothing more. Dropping them keeps the search small. */
#define settled(b, k) (ballot[b].entry[0] == committed[0] && (k < 2 || ballot[b].entry[1] == committed[1]))
inline drop_settled_votes() {
  for (i : 0 .. 3) {
    for (j : 0 .. 3) { ballot[i].vote[j] = (settled(i, ballot[i].vote[j]) -> 0 : ballot[i].vote[j]) }
  }
}

#ifdef ADMIT_IN_ENDING_EPOCH
#define earns_trust(n, b, k) admits(b, n)
#else
#define earns_trust(n, b, k) (admits(b, n) && !ends_epoch(b, k))
#endif
#define may_accept(n, b, k) (meets(n, b, leading) && rank(b) >= node[n].promised && k >= ballot[b].base && \
                             k <= ballot[b].length && (node[n].accepted != b || k > node[n].length))
#define in_new_epoch(n) (ballot[node[n].accepted].epoch == 1)
inline accept(n, b, k) {
  node[n].promised = rank(b);
  node[n].accepted = b;
  node[n].length = k;
  if
  :: (node[n].voter || admits(b, n)) && !voted(n, b, k) ->
     ballot[b].vote[n] = k; count_votes(b); drop_settled_votes()
  :: else
  fi;
  if
  :: earns_trust(n, b, k) ->
     node[n].voter = 1; stale = (stale == n -> NOBODY : stale); forget_admissions(n)
  :: else
  fi;
  released = (released || epoch_start > 0 && stale != 0 && stale != 1)
}

/* Once released, the removed member does not count as the one that may be stale. */
#define removed(n) (n == OUT && released)
/* Members with the same part are alike, so the first loss need only be tried on one of them. */
#define stands_for_its_kind(n) (losses > 0 || n == 0 || CHANGE && n != 1)
#define may_lose_disk(n) (losses < LOSSES && idle(n) && (n != IN || epoch_start > 0) && \
                          (removed(n) || stale == NOBODY || stale == n) && stands_for_its_kind(n))
inline lose_disk(n) {
  losses++;
  stale = (removed(n) -> stale : n);
  for (i : 0 .. 3) { ballot[i].leader = (SUPPORT && ballot[i].leader == n -> NOBODY : ballot[i].leader) }
  node[n].promised = 0; node[n].accepted = 0; node[n].length = 0;
#ifndef AMNESIAC_VOTES
  node[n].voter = 0;
#endif
#ifdef ADMIT_LATER_INCARNATION
  for (i : 1 .. 3) { ballot[i].admitted = ballot[i].admitted | ((ballot[i].state != 0) << n) }
#else
  forget_admissions(n)
#endif
}

/*
 * A leader resigns unless a member supports it, and only then does the operator step in. So a supporter
 * must be of use without the third member: it can vote in the leader's ballot, or win it the next one.
 */
#define chief(b)         node[ballot[b].leader]
#define reigns(b)        (ballot[b].leader != NOBODY && chief(b).accepted == b && chief(b).promised == rank(b) && \
                          !ends_epoch(b, chief(b).length))
#define follows(n, b)    (node[n].promised == rank(b) || \
                          chief(b).campaign != 0 && node[n].promised == rank(chief(b).campaign))
#define can_vote(n, b)   ((node[n].voter || admits(b, n)) && rank(b) >= node[n].promised)
#ifdef OUTBID_MEMBER_SUPPORTS
#define counts(n, b)     (node[n].voter || admits(b, n))
#else
#define counts(n, b)     (node[n].voter || admits(b, n) && node[n].promised <= rank(b))
#endif
#define supports(n, b)   (SUPPORT && meets(n, b, leading) && ballot[b].leader != n && reigns(b) && \
                          follows(n, b) && counts(n, b))
#define of_use(n, b)     (can_vote(n, b) || node[n].voter && chief(b).voter)

#define step(guard, action) :: d_step { guard -> action; skip }
#define steps_with_length(n, b, k) \
  step(may_lead(n, b, k), lead(n, b, k)) \
  step(may_accept(n, b, k), accept(n, b, k))
#define steps_with_ballot(n, b) \
  step(may_stand(n, b, 0), stand(n, b, 0)) \
  step(may_stand(n, b, 1), stand(n, b, 1)) \
  step(may_promise(n, b), promise(n, b)) \
  step(supports(n, b) && !of_use(n, b), assert(false)) \
  steps_with_length(n, b, 0) steps_with_length(n, b, 1) steps_with_length(n, b, 2)
#define steps_of(n) \
  step(may_lose_disk(n), lose_disk(n)) \
  steps_with_ballot(n, 0) steps_with_ballot(n, 1) steps_with_ballot(n, 2) steps_with_ballot(n, 3)

init {
  d_step { node[0].voter = 1; node[1].voter = 1; node[2].voter = 1 }
  if
#ifdef START_CHANGED
  step(true, plan_entries(0, 1); accept(0, 0, 1); accept(1, 0, 1))
#else
  step(true, plan_entries(0, 0))
  step(CHANGE, plan_entries(0, 1))
  step(CHANGE, plan_entries(0, 2))
#endif
  fi;
end:
  do
  steps_of(0) steps_of(1) steps_of(2) steps_of(3)
  od
}
