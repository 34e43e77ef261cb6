#pragma once

#include <set>

#include "archive/disk_scan.h"
#include "node/reader_jobs.h"
#include "protocol/inspection.h"
#include "store/archive_jobs.h"

namespace myelin {

// Tells clients what this node's disk holds of a run.
class InspectionServer {
 public:
  // It gets every answer too, to have the damage in it repaired, and to add what only a live run knows.
  using Findings = std::function<void(msg::Inspection&)>;
  // It is called before the disk is read.
  using Expect = std::function<Findings(RunId, const msg::Inspect&)>;

  InspectionServer(Host& host, std::string name, ReaderJobs& jobs, Expect expect)
      : host_(host), name_(std::move(name)), jobs_(jobs), expect_(std::move(expect)) {}

  // Throws DecodeError.
  void receive(Peer client, RunId run, const msg::Inspect& request);
  Nanos poll() { return archive_.poll(); }
  void set_draining(bool draining) { draining_ = draining; }

 private:
  void scrub(Peer client, RunId run, const msg::Inspect& request,
             std::shared_ptr<std::optional<archive::Scrub>> state);
  void answer(Peer client, RunId run, const msg::Inspect& request,
              std::optional<std::vector<archive::RepairUnit>> suspects);
  void add_archived(msg::Inspection found, std::function<void(msg::Inspection)> then);

  Host& host_;
  const std::string name_;
  ReaderJobs& jobs_;
  ArchiveJobs archive_{host_};
  Expect expect_;
  bool draining_ = false;
  std::set<Peer> served_;  // a client asks again until it is answered, and gets one job at a time
};

}  // namespace myelin
