// Sees a run to its end: starts or resumes it, keeps its local processes alive, and reports on it.
#pragma once

#include <set>

#include "client/connection.h"
#include "launch/call_off.h"
#include "launch/disk_notes.h"
#include "launch/local_processes.h"
#include "launch/outage_watch.h"
#include "launch/progress_line.h"
#include "launch/restorer.h"

namespace myelin {

// Throws InputError if the run has saved ticks from `end` on.
void check_not_past(const Setup& setup, const Progress& progress, Tick end);

class Supervisor {
 public:
  enum class Mode : std::uint8_t { kFound, kResume };

  // What a `resume` carries from one supervisor to the next.
  struct Attempt {
    std::vector<std::string> gone;   // the nodes that the operator has given up
    bool was_under_way = false;      // so an end that it finds is somebody's `stop`
    std::size_t nodes_searched = 0;  // for a module's state
    bool mended = false;             // the repair has had its chance with damaged copies
  };

  // The caller has claimed the folder.
  Supervisor(RunFolder folder, Mode mode, Tick end);
  void follow_on(Attempt attempt) { attempt_ = std::move(attempt); }
  // A `stop` may come before the run is under way. The watch must outlive this.
  void heed(const CallOffWatch& stops) { stops_ = &stops; }

  // True once every tick before the end is saved, and false if the run was stopped short of it. Throws
  // RunError. Until `on_root` is called no node has started the run, so its folder holds nothing of value.
  bool run(std::function<void()> on_root = [] {});

 private:
  // What one look at the cluster found.
  struct Look {
    Progress progress;
    bool led = false;
    bool saves_anyway = false;  // though the leader or a member does not answer this command
    bool halted = false;
    bool saves_steps = false;
    bool called_off = false;
    bool clocked = false;           // the leader knows the time
    Tick leaders_saved = kMaxTick;  // by its own word, if that is of the same clock
    Nanos leader_asked = 0;         // for that word
    std::size_t members_reachable = 0;
    std::size_t members_opening = 0;  // or still being dialled
    std::size_t members_asked = 0;    // that may have been told to open it, and have not refused
    std::size_t members_opened = 0;
    std::size_t members_without_log = 0;
    bool held_up = false;             // it cannot go on unless all members take part
    std::vector<std::string> absent;  // members that do not, while it is held up
    std::vector<std::string> away;    // any nodes of the run, while it is halted
    std::size_t nodes_reachable = 0;
    bool any_disk_hangs = false;   // a member's
    bool any_disk_failed = false;  // a member's
    bool may_have_setup = false;   // any node
    std::string refusal;
    std::string disk_errors;  // a line for each node that cannot open the run
  };

  void claim_nodes();
  void follow();
  bool awaits_record() const;
  std::string secure_record();
  void look();
  void discount_own_pause();
  void check_start();
  void check_going();
  void steer();
  bool leader_has_all_seen();
  bool all_nodes_are_back();
  void check_members();
  void order(const msg::Resume& resume);
  void remember_end();
  void remember_mark();
  void remember_nodes();
  void await_steps();
  void stop();
  void withdraw();
  void restore();
  void report();
  void print_notes();
  void record_startup();

  RunFolder folder_;
  const Setup& setup_;
  Mode mode_;
  Tick end_;
  LocalProcesses processes_;
  Connection connection_;
  RunLog log_{folder_};
  ProgressLine line_{setup_, log_};
  Nanos began_;
  struct {
    std::uint64_t clock = 0;
    Tick saved = 0;
  } first_seen_;   // under the run's present clock
  Nanos hopeful_;  // when there was last a reason to expect a leader
  Nanos looked_at_ = began_;
  OutageWatch outage_;
  Restorer restorer_{folder_};
  bool saw_it_going_ = false;
  std::optional<Nanos> loss_found_at_;  // on the disks of the finished run
  Nanos led_at_ = began_;
  bool left_waiting_ = false;
  Look last_;
  const CallOffWatch* stops_ = nullptr;
  bool called_off_ = false;
  Attempt attempt_;
  Nanos absent_since_ = kNever;
  Nanos leader_lags_since_ = kNever;
  Nanos halted_since_ = kNever;
  bool lacks_state_ = false;  // of a module, on every holder that is up
  bool under_way_ = false;    // the log has taken on this command's end
  std::optional<msg::Resume> ordered_;
  std::function<void()> on_root_;
  bool took_root_ = false;
  bool withdrawn_ = false;  // the connection is closed
  bool startup_pending_;
  std::uint64_t noted_clock_ = 0;
  Nanos next_survey_ = 0;
  std::size_t nodes_remembered_ = setup_.own_nodes();
  Nanos next_mark_ = 0;
  std::string trouble_;
  std::string stranded_;
  std::set<std::string> told_given_up_;
  DiskNotes disk_notes_;
};

// The run cannot go on with the members or the holders that it has.
struct NeedsFounding : RunError {
  NeedsFounding(const std::string& reason, Supervisor::Attempt so_far)
      : RunError(reason), attempt(std::move(so_far)) {}
  Supervisor::Attempt attempt;
};

}  // namespace myelin
