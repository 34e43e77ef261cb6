#include "node/refounding_server.h"

#include "base/hash.h"
#include "control/founding/generation_files.h"
#include "control/founding/giving_up.h"
#include "control/founding/lineage.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin {
namespace {

constexpr Nanos kEndedGap = 200 * kMillisecond;
constexpr Nanos kTimeToDismissAll = kSecond;
constexpr Nanos kTimeToReconnect = 2 * kSecond;

// A setup may be large, so it is read only for another end than the `last`.
std::optional<EndNotice> read_end(Files& files, RunId run, const EndNotice& last) {
  const std::optional<Outcome> outcome = read_outcome(files, run);
  if (!outcome || !outcome->progress.over()) return std::nullopt;
  if (outcome->progress.entries == last.at.entries && outcome->progress.clock == last.at.clock) return last;
  const std::optional<Setup> setup = if_readable([&] { return read_setup(files, run); });
  return EndNotice::of(outcome->progress, setup ? setup->foundings : std::vector<Founding>());
}

// Null unless it descends from the log's generation, since others may number the nodes differently.
std::shared_ptr<const Setup> take_lent_setup(Files& files, RunId run, ByteView setup_file) {
  auto setup = std::make_shared<const Setup>(read_setup_file(setup_file));
  const Reading found([&] { return input_log_on(files, run); });
  const LogCopy* log = found.present();
  if (setup->id != run || log == nullptr) return nullptr;
  // The log may be all that shows whose ticks the disk has. After a founding it would not, and all would be
  // given up.
  if (log->generation == setup->generation) {
    const Reading own([&] { return read_setup(files, run); });
    if (own.unknown() || (own.absent() && read_lineage(files, run).absent()))
      replace_lost_setup(files, *setup, setup_file);
  }
  const bool descends = log->generation == 0 || log->generation == setup->generation ||
                        std::ranges::count(setup->foundings, log->generation, &Founding::generation) > 0;
  return descends ? setup : nullptr;
}

Digest digest_of_request(RunId run, const Message& request) { return hash(encode_envelope({run, request})); }

}  // namespace

bool is_about_a_parcel(const Message& message) {
  return std::holds_alternative<msg::ParcelRequest>(message) ||
         std::holds_alternative<msg::ParcelPiece>(message);
}

void after_writes(Host& host, const Lifeline& lifeline, std::function<void()> then) {
  const auto nothing = [](Files& /*files*/) {};
  host.disk(DiskLane::kInputLog, nothing, lifeline.guard([&, nothing, then = std::move(then)] {
    host.disk(DiskLane::kModuleLog, nothing, lifeline.guard(then));
  }));
}

bool RefoundingServer::takes(const Message& message) {
  return std::holds_alternative<msg::HoldingsRequest>(message) ||
         std::holds_alternative<msg::Refound>(message) || std::holds_alternative<msg::Dismiss>(message);
}

void RefoundingServer::send(Peer to, RunId run, Message message) {
  host_.send(to, Channel::kUrgent, encode_envelope({run, std::move(message)}));
}

void RefoundingServer::take_on(Peer from, RunId run, const Message& request) {
  request_ = digest_of_request(run, request);
  askers_ = {from};
}

void RefoundingServer::reply(RunId run, const Message& message) {
  for (const Peer asker : std::exchange(askers_, {})) send(asker, run, message);
}

void RefoundingServer::receive(Peer from, RunId run, Message& message, const Setup* running) {
  const bool is_order = !std::holds_alternative<msg::HoldingsRequest>(message);
  if (lapses_ && left_ == run && is_order && std::exchange(taker_, from) != from)
    left_until_ = host_.now() + msg::kLongestLeave;
  if (is_about_a_parcel(message)) return move_logs(from, run, message);
  if (busy_) {
    // A command whose connection has broken comes back as another peer. If the work had to be done again for
    // that, no answer would get over a link that breaks sooner than the disk is done.
    if (digest_of_request(run, message) == request_) askers_.insert(from);
    return;
  }
  if (auto* order = std::get_if<msg::Refound>(&message)) return found(from, run, std::move(*order));
  take_on(from, run, message);
  if (auto* order = std::get_if<msg::Dismiss>(&message)) {
    obey(run, [run, order = std::move(*order)](Files& files) { dismiss(files, run, order); });
    if (left_ == run) left_until_ = host_.now() + kTimeToDismissAll;
    return;
  }
  auto& request = std::get<msg::HoldingsRequest>(message);
  if (!request.leave) {
    if (running == nullptr) return tell_holdings(run, std::move(request));
    return send(from, run, msg::Holdings{.running = true, .roster = msg::Roster::of(*running)});
  }
  leave_(run);
  left_ = run;
  lapses_ = request.lapses;
  taker_ = from;
  left_until_ = host_.now() + msg::kLongestLeave;
  busy_ = true;
  after_writes(host_, lifeline_, [this, run, request] { tell_holdings(run, request); });
}

void RefoundingServer::found(Peer from, RunId run, msg::Refound order) {
  take_on(from, run, order);
  if (order.large_log.size != 0 && run != 0 && left_ == run) {
    if (new_log_.name() != order.large_log) new_log_ = ParcelAssembly(order.large_log);
    if (std::exchange(new_log_from_, from) != from) new_log_.interrupt();
    logs_kept_until_ = host_.now() + msg::kLongestLeave;
    if (!new_log_.whole()) {
      waiting_order_ = std::move(order);
      for (const msg::ParcelRequest& request : new_log_.requests(host_.now())) send(from, run, request);
      return;
    }
    order.log = std::move(std::exchange(new_log_, ParcelAssembly()).bytes());
  }
  obey(run, [run, order = std::move(order)](Files& files) { obey_founding(files, run, order); });
}

void RefoundingServer::move_logs(Peer from, RunId run, const Message& message) {
  logs_kept_until_ = host_.now() + msg::kLongestLeave;
  if (const auto* request = std::get_if<msg::ParcelRequest>(&message)) {
    if (run != 0 && left_ == run) left_until_ = logs_kept_until_;
    if (auto piece = own_log_.answer(*request)) send(from, run, std::move(*piece));
  } else if (new_log_.add(std::get<msg::ParcelPiece>(message), host_.now()) && !busy_) {
    found(from, run, waiting_order_);
  }
}

void RefoundingServer::forget_unused_logs() {
  if (host_.now() < logs_kept_until_) return;
  own_log_ = {};
  new_log_ = ParcelAssembly();
  logs_kept_until_ = kNever;
}

void RefoundingServer::come_back() {
  left_ = 0;
  left_until_ = kNever;
  lapses_ = false;
}

void RefoundingServer::disconnected(Peer peer) {
  if (lapses_ && peer == taker_) left_until_ = std::min(left_until_, host_.now() + kTimeToReconnect);
}

void RefoundingServer::tell_holdings(RunId run, msg::HoldingsRequest request) {
  busy_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [run, spare = spare_ && spare_->id == run ? spare_ : nullptr,
       lent = std::move(request.setup_file)](Files& files) {
        msg::Holdings holdings =
            read_holdings(files, run, lent.empty() ? spare : take_lent_setup(files, run, lent));
        Parcel log(holdings.log);
        return std::pair(std::move(holdings), std::move(log));
      },
      [this, run, left = request.leave](std::pair<msg::Holdings, Parcel> found,
                                        const std::string& /*error*/) {
        auto& [holdings, log] = found;
        holdings.large_log = log.name();
        own_log_ = std::move(log);
        logs_kept_until_ = host_.now() + msg::kLongestLeave;
        busy_ = false;
        if (left) changed_();
        holdings.left = left;
        holdings.threads = threads_;
        if (peers_ != nullptr) {
          holdings.cluster = peers_->in_service();
          holdings.missed = peers_->missed_members(holdings.replica, holdings.roster.nodes);
        }
        holdings.draining = draining_;
        holdings.memory = host_.memory_limit();
        reply(run, std::move(holdings));
      });
}

void RefoundingServer::obey(RunId run, std::function<void(Files&)> order) {
  if (run == 0 || left_ != run) return reply(run, msg::Opened{"another command has taken the run over"});
  busy_ = true;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [order = std::move(order)](Files& files) {
        try {
          order(files);
          return msg::Opened{};
        } catch (const DiskError& error) {
          return msg::Opened{error.what(), true};
        }
      },
      [this, run](const msg::Opened& answer, const std::string& error) {
        busy_ = false;
        changed_();
        reply(run, error.empty() ? answer : msg::Opened{error});
      });
}

bool RefoundingServer::may_tell(Peer peer) {
  if (host_.now() >= forget_told_at_) {
    told_.clear();
    forget_told_at_ = host_.now() + kEndedGap;
  }
  return told_.insert(peer).second;
}

void RefoundingServer::pass_on_end(Peer to, RunId run, const EndNotice& ended) {
  if (may_tell(to)) host_.send(to, Channel::kUrgent, ended.message(run));
}

void RefoundingServer::tell_of_end(Peer to, RunId run, bool dispersed) {
  if (!may_tell(to)) return;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [run, last = last_told_.first == run ? last_told_.second : EndNotice()](Files& files) {
        return read_end(files, run, last);
      },
      [this, to, run, dispersed](std::optional<EndNotice> end, const std::string& /*error*/) {
        if (!end) return;
        last_told_ = {run, *end};
        end->at.dispersed = dispersed;
        host_.send(to, Channel::kUrgent, end->message(run));
      });
}

}  // namespace myelin
