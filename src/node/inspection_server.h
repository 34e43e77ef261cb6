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
  using Findings = std::function<void(RunId, const msg::Inspection&)>;

  InspectionServer(Host& host, ReaderJobs& jobs, Findings findings)
      : host_(host), jobs_(jobs), findings_(std::move(findings)) {}

  // Throws DecodeError.
  void receive(Peer client, RunId run, const msg::Inspect& request);

 private:
  void scrub(Peer client, RunId run, const msg::Inspect& request,
             std::shared_ptr<std::optional<archive::Scrub>> state);
  void answer(Peer client, RunId run, const msg::Inspect& request,
              std::optional<std::vector<archive::RepairUnit>> suspects);

  Host& host_;
  ReaderJobs& jobs_;
  Findings findings_;
  std::set<Peer> served_;  // a client asks again until it is answered, and gets one job at a time
};

}  // namespace myelin
