#include "node/inspection_server.h"

#include "archive/inspection.h"
#include "protocol/messages.h"

namespace myelin {

void InspectionServer::receive(Peer client, RunId run, const msg::Inspect& request) {
  const auto is_chunk_start = [](std::int64_t position) {
    return position >= 0 && position < std::int64_t{1} << 62 && position % kChunkPositions == 0;
  };
  MYELIN_WELL_FORMED(request.of_logs() || (is_chunk_start(request.tick) && is_chunk_start(request.entry)));
  if (is_sending_much(host_, client) || !served_.insert(client).second) {
    msg::Inspection pending{.request = request, .at_work = true};
    // A disk that hangs at other work may still get on with this.
    if (host_.disk_overdue(jobs_.lane_for(run)) > 0) pending.problems.emplace_back(msg::kHungDisk);
    return host_.send(client, Channel::kUrgent, encode_envelope({run, std::move(pending)}));
  }
  if (!request.of_logs()) return answer(client, run, request, std::nullopt);
  if (request.brief) return answer(client, run, request, std::vector<archive::RepairUnit>());
  scrub(client, run, request, std::make_shared<std::optional<archive::Scrub>>());
}

// One file in each job, since a module that learns stops when its pages wait on this lane.
void InspectionServer::scrub(Peer client, RunId run, const msg::Inspect& request,
                             std::shared_ptr<std::optional<archive::Scrub>> state) {
  jobs_.on_disk(
      run,
      [run, state](Files& files) {
        if (!*state) *state = archive::begin_scrub(files, run, false);
        return (*state)->check_next(files);
      },
      [this, client, run, request, state](bool more, const std::string& error) {
        if (more) return scrub(client, run, request, state);
        answer(client, run, request,
               error.empty() && *state ? std::optional((*state)->take_damaged()) : std::nullopt);
      });
}

void InspectionServer::answer(Peer client, RunId run, const msg::Inspect& request,
                              std::optional<std::vector<archive::RepairUnit>> suspects) {
  jobs_.on_disk(
      run,
      [run, request, suspects = std::move(suspects)](Files& files) {
        return archive::inspect_disk(files, run, request, suspects);
      },
      [this, client, run, findings = expect_(run, request)](msg::Inspection found,
                                                            const std::string& /*error*/) {
        add_archived(std::move(found), [this, client, run, findings](msg::Inspection all) {
          served_.erase(client);
          all.draining = draining_;
          findings(all);
          host_.send(client, Channel::kBulk, encode_envelope({run, std::move(all)}));
        });
      });
}

void InspectionServer::add_archived(msg::Inspection found, std::function<void(msg::Inspection)> then) {
  const std::vector<ModuleId>& modules = archive::archived_modules(found.request, name_);
  if (modules.empty()) return then(std::move(found));
  archive_.run(
      found.request.archive,
      [modules, found](Files& /*own*/, ArchiveFolder& folder) {
        return archive::inspect_archive(folder, modules, found);
      },
      [found, then = std::move(then)](msg::Inspection all, const std::string& error) {
        if (!error.empty()) archive::add_archive_trouble(all = found, error);
        then(std::move(all));
      });
}

}  // namespace myelin
