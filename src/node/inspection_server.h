#pragma once

#include <set>

#include "archive/disk_scan.h"
#include "node/reader_jobs.h"
#include "protocol/inspection.h"

namespace myelin {

// Tells clients what this node's disk holds of a run.
class InspectionServer {
 public:
  // It gets every answer too, to have the damage in it repaired.
  using Findings = std::function<void(const msg::Inspection&)>;
  // It is called before the disk is read.
  using Expect = std::function<Findings(RunId, const msg::Inspect&)>;

  InspectionServer(Host& host, ReaderJobs& jobs, Expect expect)
      : host_(host), jobs_(jobs), expect_(std::move(expect)) {}

  // Throws DecodeError.
  void receive(Peer client, RunId run, const msg::Inspect& request);
  void set_draining(bool draining) { draining_ = draining; }

 private:
  void scrub(Peer client, RunId run, const msg::Inspect& request,
             std::shared_ptr<std::optional<archive::Scrub>> state);
  void answer(Peer client, RunId run, const msg::Inspect& request,
              std::optional<std::vector<archive::RepairUnit>> suspects);

  Host& host_;
  ReaderJobs& jobs_;
  Expect expect_;
  bool draining_ = false;
  std::set<Peer> served_;  // a client asks again until it is answered, and gets one job at a time
};

}  // namespace myelin
