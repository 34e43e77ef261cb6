/*
 * Reading an ended run with one member away, as docs/internals/founding.md has it. Whenever two members of the newest
 * log that answers say that the run has ended, it has taken no input since, even if one disk is old.
 * The reader then gets every entry that any client got.
 *
 * There are four nodes, and a commit is one step that reaches two members or all three. A log is known by its
 * length. A founding, and a member that is given up, are the matter of founding.pml: here a former member is
 * only marked.
 */

#define ENTRIES 6
#define NOBODY  9

typedef Log {
  byte length, members, inputs;
  byte recorded;            /* the entries that clients get */
  bit over;
  bit marked                /* by a founding of which it has no log */
};

Log truth, node[4], backup;
byte backed_up = NOBODY;
bit restored, reopening;
byte former;                /* those that have lost their seats since the run ended */
byte chosen;                /* only within a step */
hidden byte i, newest, doubt;

#define has(set, n) (((set) >> (n)) & 1)
#define size(set)   (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

inline copy(to, from) {
  to.length = from.length; to.members = from.members; to.inputs = from.inputs; to.over = from.over;
  to.marked = from.marked; to.recorded = from.recorded
}

#define may_commit (truth.length < ENTRIES && (chosen & ~truth.members) == 0 && size(chosen) >= 2)
inline commit() {
  truth.length++;
#ifdef UPKEEP_IS_GIVEN
  truth.recorded = truth.length;
#endif
  for (i : 0 .. 3) { if :: has(chosen, i) -> copy(node[i], truth) :: else fi }
}

inline record() { truth.recorded = (truth.over || reopening -> truth.recorded : truth.length + 1) }

inline reopen() {
#ifndef FORMER_MEMBERS_FORGOTTEN
  for (i : 0 .. 3) { node[i].marked = node[i].marked || has(former & ~truth.members, i) }
#endif
  former = 0; truth.over = 0; reopening = 1; commit()
}

#ifdef TWO_REOPEN
#define may_start true
#else
#define may_start (chosen == truth.members)
#endif

/* The two that stay commit it. */
inline replace_member() {
  former = (truth.over -> former | truth.members & ~chosen : former);
  truth.members = chosen | 15 - truth.members;
  record(); commit()
}
#ifdef CHANGE_WHILE_REOPENING
#define may_replace true
#else
#define may_replace (!reopening)
#endif

inline read() {
  newest = NOBODY; doubt = 0;
  for (i : 0 .. 3) {
    if
    :: has(chosen, i) ->
       doubt = doubt || node[i].marked;
       newest = (newest == NOBODY || node[i].length > node[newest].length -> i : newest)
    :: else
    fi
  }
  assert(doubt || !node[newest].over || size(node[newest].members & chosen) < 2 ||
         (node[newest].inputs == truth.inputs && node[newest].recorded == truth.recorded))
}

#define step(guard, action) :: d_step { guard -> action; chosen = 0 }
#define back_up(n) step(backed_up == NOBODY, backed_up = n; copy(backup, node[n]))

init {
  d_step {
    truth.members = 7;
    for (i : 0 .. 3) { copy(node[i], truth) }
    skip
  }
end:
  do
  back_up(0) back_up(1) back_up(2) back_up(3)
  step(backed_up != NOBODY && !restored, restored = 1; copy(node[backed_up], backup))
  :: atomic {
       select(chosen : 1 .. 15);
       if
       step(true, read())
       step(may_commit && !truth.over && !reopening, truth.inputs++; record(); commit())
       step(may_commit && !truth.over, record(); truth.over = 1; commit())
       step(may_commit && truth.over, reopen())
       step(may_commit && !truth.over && reopening && may_start, reopening = 0; record(); commit())
       step(may_commit && size(chosen) == 2 && may_replace, replace_member())
       fi
     }
  od
}
