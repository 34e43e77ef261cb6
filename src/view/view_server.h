// Serves the view of a run over HTTP. It can only read, and only for those who know the secret in url().
#pragma once

#include <future>

#include "client/folder/run_folder.h"
#include "view/http_server.h"

namespace myelin {

class ViewServer {
 public:
  // Takes the address, and any free port for port 0. At any other port /metrics needs no secret, since a
  // monitoring tool needs an address that stays. Throws RunError.
  explicit ViewServer(Address address);
  ~ViewServer();

  std::string url() const;
  // Returns once it answers, which it does on threads of its own. Throws if the run cannot be opened.
  void serve(const RunFolder& folder);

 private:
  Address address_;
  bool has_open_metrics_ = address_.port != 0;
  std::string secret_;  // with which each path begins
  std::optional<HttpServer> server_;
  std::future<void> serving_;
};

}  // namespace myelin
