/*
 * Which log is the run's: `find_quorum`, the repair's copies and admissions, and founding the log anew, as
 * docs/internals/founding.md has them. check.sh sets the bounds (FOUNDINGS <= 2, ENTRIES <= 3, LOSSES) and plants
 * the faults. Nothing committed is ever replaced, and a log that the rule accepts has all of it, whichever
 * nodes are silent.
 *
 * There are four nodes, and generation 0 has members 0, 1 and 2. Agreement within a generation is the matter
 * of input_log.pml, so here an election and the commit of one entry are one step, and a longer log is also
 * that of a later ballot. A command may die between any two of its steps.
 *
 * Left out: entries past the commit mark, the folder (which only raises doubt), members that are
 * written off, ended runs (see reopening.pml), and a command that begins again from its own first seed.
 */

#define NOBODY 9

mtype = { blank, copy, own };   /* a damaged log is a copy. An old one passes for the node's own */

typedef Node {
  mtype standing;
  byte founded;             /* the generation of its setup */
  byte generation, length;  /* of its log */
  bit led;                  /* that log has had a leader */
  bit first;                /* it is a founding's first seed, or a copy of that */
  bit voter;                /* it has been admitted since it last started */
  bit left                  /* it has left the run for the present command, and takes its orders */
};

typedef Generation {
  byte members;             /* a bit for each; 0 while the number is unused */
  byte predecessors;
  byte origin, base;        /* the last generation with a leader that it stems from, and its length then */
  bit known;                /* others may hear of it, from its leader or from the run's folder */
  byte entry[3]
};

Node node[4];
Generation gen[3];
byte committed[3], commits;
byte victim = NOBODY;       /* the one node whose data is lost */
bit retired;                /* that node is not listed */
byte losses, foundings;
byte founding;              /* the generation that a command is founding, or 0 */
byte first_seed, unmarked, unseeded;
byte answering;             /* only within a step */

hidden byte i, j, g, count, lost, seeded, best, chosen, newest, rivals, rumoured, seen;
hidden byte doubt, stands;

#define has(set, n)  (((set) >> (n)) & 1)
#define size(set)    (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define listed       (retired -> 15 - (1 << victim) : 15)
#define silent       (listed & ~answering)
#define position(n)  (node[n].length * 2 + node[n].led)

#ifdef COPY_VOTES
#define votes(n) (node[n].standing != blank)
#else
#define votes(n) (node[n].standing == own)
#endif

/* Raises doubt if two of these have lost their logs. */
#define only_seeded (chosen > 0 && !node[newest].led)
inline ask(set) {
  count = 0;
  for (j : 0 .. 3) { count = count + (has((set) & answering, j) && (votes(j) || only_seeded)) }
  doubt = doubt || count < 2
}
#define hear(set) doubt = doubt || ((set) & silent) != 0

#ifdef ONLY_A_LEADER_OVERTAKES
#define may_overtake node[newest].led
#else
#define may_overtake true
#endif
#ifdef FIRST_SEED_WINS
#define overtaken false
#else
#define stem      (node[newest].led -> chosen : gen[chosen].origin)
#define overtaken (newest != NOBODY && may_overtake && \
                   (stem > gen[g].origin || stem == gen[g].origin && node[newest].length > gen[g].base))
#endif

/* Sets `newest`, its generation `chosen`, and `doubt`. */
inline find_quorum() {
  newest = NOBODY; chosen = 0; rivals = 0; rumoured = 0; seen = 0; stands = 0;
  for (g : 0 .. FOUNDINGS) {
    best = NOBODY; seeded = 0;
    for (j : 0 .. 3) {
      if
      :: has(answering, j) && node[j].standing != blank && node[j].generation == g ->
         best = (best == NOBODY || position(j) > position(best) -> j : best);
         seeded = seeded + votes(j)
      :: else
      fi;
      if
      :: has(answering, j) && node[j].founded == g ->
         seen = g;
         rumoured = (node[j].standing == blank || node[j].generation != g -> g : rumoured)
      :: else
      fi
    }
    if
    :: best == NOBODY
    :: best != NOBODY && seeded < 2 && !node[best].led && overtaken -> rivals = rivals | (1 << g)
    :: else -> newest = best; chosen = g; rivals = 0; stands = (seeded >= 2 || node[best].led)
    fi
  }
  doubt = (newest == NOBODY || silent != 0 && rumoured > chosen);
  ask(gen[chosen].members);
#ifndef TWO_MEMBERS_SUFFICE
  hear(gen[chosen].members);
#endif
  for (g : 1 .. FOUNDINGS) { if :: has(rivals, g) -> hear(gen[g].members) :: else fi }
  if :: !stands && chosen > 0 -> hear(gen[chosen].predecessors) :: else fi;
  skip
}

/* With nobody left to wait for, `stop` ends the run with what there is. */
#define accepted (newest != NOBODY && (!doubt || silent == 0))
inline check_newest() {
  assert(node[newest].length >= commits);
  for (j : 0 .. commits - 1) { assert(gen[chosen].entry[j] == committed[j]) }
}

inline give_log(n, which, its_length, its_led, its_standing) {
  node[n].founded = which; node[n].generation = which;
  node[n].length = its_length; node[n].led = its_led; node[n].standing = its_standing; node[n].first = 0;
  node[n].voter = 0
}

/*
 * Two voters go on. So do all members that are listed, if at most one is retired or has lost its log, and they
 * then are voters. `out` is the one of those who takes no part, if any.
 */
#define holds(n, which)     (node[n].standing != blank && node[n].generation == which && node[n].founded == which)
#define present(which, out) (gen[which].members & listed & ~(1 << out))
inline go_on(which, out) {
  count = 0; seeded = 0; best = 0; lost = 0; stands = 0; seen = 0;
  for (j : 0 .. 3) {
    if
    :: has(present(which, out), j) && holds(j, which) ->
       seeded++; seen = seen + node[j].voter; count = count + votes(j); stands = stands || node[j].led;
       best = (node[j].length > best -> node[j].length : best)
    :: else -> lost = lost || has(present(which, out), j) && node[j].founded != which
    fi
  }
  if
  :: !lost && best < ENTRIES &&
     (seen >= 2 || !has(gen[which].members & listed, out) && (count >= 2 || seeded >= 2 && stands)) ->
     assert(best == commits);
     for (j : 0 .. best - 1) { assert(gen[which].entry[j] == committed[j]) }
     gen[which].entry[best] = which + 1; committed[best] = which + 1; commits++;
     gen[which].known = 1;
     for (j : 0 .. 3) {
       if :: has(present(which, out), j) -> give_log(j, which, commits, 1, own); node[j].left = 0; node[j].voter = 1
       :: else fi
     }
  :: else
  fi
}

/* The nodes that answer leave the run. The new members are all but `out`, and the old ones go first. */
#define successors(out) (15 - (1 << out))
inline plan(number, out) {
  find_quorum();
  if
  :: accepted && number > seen && gen[number].members == 0 && size(successors(out) & answering) >= 2 &&
     !has(gen[chosen].members & answering, out) ->
     foundings++; founding = number;
     gen[number].members = successors(out);
     gen[number].predecessors = gen[chosen].members;
     gen[number].origin = (node[newest].led -> chosen : gen[chosen].origin);
     gen[number].base = node[newest].length;
     for (j : 0 .. node[newest].length - 1) { gen[number].entry[j] = gen[chosen].entry[j] }
     for (j : 0 .. 3) { node[j].left = has(answering, j); node[j].voter = node[j].voter && !node[j].left }
     unmarked = answering;
     unseeded = successors(out) & answering;
     first_seed = (unseeded & gen[chosen].members -> unseeded & gen[chosen].members : unseeded)
  :: else
  fi
}

inline end_command() {
  founding = 0; first_seed = 0; unmarked = 0; unseeded = 0;
  for (j : 0 .. 3) { node[j].left = 0 }
}

#define obeys(n) (founding != 0 && node[n].left && has(listed, n))
#ifdef NO_MARK
#define may_seed(n) (obeys(n) && has(unseeded, n) && (has(first_seed, n) || first_seed == 0))
#else
#define may_seed(n) (obeys(n) && has(unseeded, n) && (has(first_seed, n) || first_seed + unmarked == 0))
#endif
inline seed(n) {
  give_log(n, founding, gen[founding].base, 0, own);
  node[n].first = (first_seed != 0);
  first_seed = 0;
  unmarked = unmarked & ~(1 << n);
  unseeded = (node[n].first -> unseeded : unseeded & ~(1 << n));
  if :: unseeded == 0 -> gen[founding].known = 1; end_command() :: else fi
}
#define may_mark(n) (obeys(n) && first_seed == 0 && has(unmarked, n))
inline mark(n) { node[n].founded = founding; unmarked = unmarked & ~(1 << n) }

/* It sets its older log aside. A node that has nothing takes any other's setup. */
#define offered(which) (node[0].founded == which || node[1].founded == which || node[2].founded == which || \
                        node[3].founded == which)
#define may_enter(n, which) (has(listed, n) && !node[n].left && node[n].generation < which && \
                             node[n].founded <= which && \
                             (gen[which].known || node[n].standing == blank && offered(which)))
inline enter(n, which) { give_log(n, which, 0, 0, blank) }

#define any_left (has(answering, 0) && node[0].left || has(answering, 1) && node[1].left || \
                  has(answering, 2) && node[2].left || has(answering, 3) && node[3].left)
#define marked(n) (!has(answering, n) || node[n].standing == blank || node[n].founded >= chosen)
#ifdef ADMIT_BEFORE_MARK
#define may_admit true
#else
#define may_admit (node[newest].led || marked(0) && marked(1) && marked(2) && marked(3))
#endif
#ifdef COPY_OF_FIRST_SEED_COUNTS
#define may_stay_own true
#else
#define may_stay_own (!node[newest].first)
#endif
#define may_spread(n) (!node[newest].first || silent == 0 && node[n].founded == node[n].generation)
inline copy_newest(n, its_standing) {
  count = node[newest].length; best = node[newest].led; lost = node[newest].first;
  give_log(n, chosen, count, best, its_standing);
  node[n].first = lost
}
/* The repair copies the newest setup and log that it sees, even in doubt, and admits only under the rule. */
inline repair(n) {
  find_quorum();
  if
  :: newest != NOBODY && has(answering, n) && !any_left ->
     if
     :: node[n].standing != own && node[n].founded <= chosen && (!holds(n, chosen) || position(n) < position(newest)) ->
        copy_newest(n, copy)
     :: node[n].standing == own && node[n].generation < chosen && node[n].founded <= chosen && may_stay_own ->
        copy_newest(n, own)
#ifdef REPAIR_ADMITS_IN_DOUBT
     :: node[n].standing == copy && holds(n, chosen) && position(n) == position(newest) ->
#else
     :: node[n].standing == copy && holds(n, chosen) && position(n) == position(newest) && !doubt && may_admit ->
#endif
        node[n].standing = own
     :: node[n].standing == own && node[n].founded < chosen && may_spread(n) -> node[n].founded = chosen
     :: else
     fi
  :: else
  fi
}

#define may_lose (losses < LOSSES && victim == NOBODY)
inline lose(n) { losses++; victim = n; node[n].left = 0 }
inline wipe(n) { lose(n); give_log(n, 0, 0, 0, blank) }
inline damage(n) { lose(n); give_log(n, 0, 0, 0, copy) }
inline restore(n) { lose(n); give_log(n, 0, 0, 0, own) }
#define may_set_back(n) (may_lose && node[n].length > gen[node[n].generation].base)
inline set_back(n) { lose(n); node[n].length--; node[n].voter = 0 }
inline retire(n) { lose(n); retired = 1; node[n].voter = 0 }

/* As `verify` does, when every member answers with its own log, and that has everything. */
inline make_good() {
  find_quorum();
  count = 0;
  for (j : 0 .. 3) {
    count = count + (has(gen[chosen].members & answering, j) && holds(j, chosen) && node[j].standing == own &&
                     !doubt && node[j].length == node[newest].length)
  }
  victim = (count == 3 -> NOBODY : victim)
}

#define step(guard, action) :: d_step { guard -> action; answering = 0 }
#define steps_of(n) \
  step(may_seed(n), seed(n)) step(may_mark(n), mark(n)) \
  step(may_enter(n, 1), enter(n, 1)) step(may_enter(n, 2), enter(n, 2)) \
  step(may_lose, wipe(n)) step(may_lose, restore(n)) step(may_lose, retire(n)) \
  step(may_lose, damage(n)) step(may_set_back(n), set_back(n)) \
  step(true, go_on(0, n)) step(true, go_on(1, n)) step(true, go_on(2, n))
#define may_plan (founding == 0 && foundings < FOUNDINGS)
#define rule_steps_of(n) \
  step(true, repair(n)) step(may_plan, plan(1, n)) step(may_plan && FOUNDINGS > 1, plan(2, n))

init {
  d_step {
    gen[0].members = 7;
    for (i : 0 .. 3) { node[i].standing = own }
  }
end:
  do
  steps_of(0) steps_of(1) steps_of(2) steps_of(3)
  step(founding != 0, end_command())
  step(retired, retired = 0)
  :: atomic {
       select(answering : 1 .. 15);
       if
       step(answering & ~listed, skip)
       :: (answering & ~listed) == 0 ->
          if
          step(true, find_quorum(); if :: accepted -> check_newest() :: else fi)
          step(victim != NOBODY && !retired && losses < LOSSES, make_good())
          rule_steps_of(0) rule_steps_of(1) rule_steps_of(2) rule_steps_of(3)
          fi
       fi
     }
  od
}
