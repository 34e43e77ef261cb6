// Serves the view of a run over HTTP. It can only read.
#pragma once

#include <future>

#include "client/folder/run_folder.h"
#include "view/http_server.h"

namespace myelin {

class ViewServer {
 public:
  // Takes the address, and any free port for port 0. Throws RunError.
  explicit ViewServer(Address address);
  ~ViewServer();

  std::string url() const;
  // Returns once it answers, which it does on threads of its own. Throws if the run cannot be opened.
  void serve(const RunFolder& folder);

 private:
  Address address_;
  std::optional<HttpServer> server_;
  std::future<void> serving_;
};

}  // namespace myelin
