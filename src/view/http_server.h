// As much of HTTP as a page that only reads needs.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "platform/posix/posix_host.h"

namespace myelin {

struct HttpRequest {
  std::string method;
  std::string host;
  std::string path;
  std::string query;
};

struct HttpResponse {
  unsigned status = 200;
  std::map<std::string, std::string> headers;
  std::string body;
};

class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  // Takes the address, and any free port for port 0. Throws std::runtime_error.
  explicit HttpServer(const Address& address);
  ~HttpServer();

  std::uint16_t port() const;
  // Until stop(). Calls `handle` from several threads, which it starts.
  void serve(const Handler& handle);
  // From any thread, even before serve().
  void stop();

 private:
  struct Sockets;
  std::unique_ptr<Sockets> sockets_;
};

}  // namespace myelin
