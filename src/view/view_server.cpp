#include "view/view_server.h"

#include <fmt/format.h>
#include <httplib.h>
#include <sys/resource.h>

#include "base/errors.h"
#include "base/text.h"
#include "client/cluster_file.h"
#include "client/figures.h"
#include "view/answers.h"
#include "view/page_files.h"

namespace myelin {
namespace {

using httplib::Request;
using httplib::Response;

constexpr int kNiceness = 10;
constexpr std::size_t kConnections = 32;  // a browser keeps several open, and each has a thread
constexpr const char* kText = "text/plain; charset=utf-8";

// Another site's page can reach this server under a name of its own that it points here, but not under an
// address, "localhost" or the name that the user chose.
bool is_ours(const std::string& header, const std::string& chosen) {
  const bool bracketed = header.starts_with('[');
  const std::string host =
      bracketed ? header.substr(1, header.find(']') - 1) : header.substr(0, header.find(':'));
  in6_addr address{};
  return inet_pton(bracketed ? AF_INET6 : AF_INET, host.c_str(), &address) == 1 || host == "localhost" ||
         strcasecmp(host.c_str(), chosen.c_str()) == 0;
}

void refuse(Response& response, int status, const std::string& cause) {
  response.status = status;
  response.set_content(cause + "\n", kText);
}

// With the charset, httplib does not spend the run's cores on compressing it.
void send(Response& response, const nlohmann::ordered_json& json) {
  response.set_content(json_text(json), "application/json; charset=utf-8");
}

void send_window(Answers& answers, const Request& request, Response& response) {
  const std::optional<Tick> to =
      request.has_param("to") ? parse_number<Tick>(request.get_param_value("to")) : kMaxTick;
  if (!to) return refuse(response, 400, "`to` must be a tick");
  try {
    send(response, answers.window(*to));
  } catch (const RunError& failure) {
    refuse(response, 503, failure.what());
  }
}

void send_file(const Request& request, Response& response) {
  const std::string name = request.path == "/" ? "index.html" : request.path.substr(1);
  const auto file = page_files().find(name);
  if (file == page_files().end()) return refuse(response, 404, "there is no such page");
  const std::string extension = name.substr(name.rfind('.') + 1);
  response.set_content(std::string(file->second),
                       fmt::format("text/{}; charset=utf-8", extension == "js" ? "javascript" : extension));
}

void add_routes(httplib::Server& server, Answers& answers) {
  server.Get("/api/model", [&](const Request&, Response& response) { send(response, answers.model()); });
  server.Get("/api/state", [&](const Request&, Response& response) { send(response, answers.state()); });
  server.Get("/api/window",
             [&](const Request& request, Response& response) { send_window(answers, request, response); });
  server.Get("/metrics", [&](const Request&, Response& response) {
    response.set_content(answers.metrics(), "text/plain; version=0.0.4; charset=utf-8");
  });
  server.Get("/[a-z.]{0,32}", send_file);
}

}  // namespace

ViewServer::ViewServer(Address address)
    : address_(std::move(address)), server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kConnections); };
  // By default httplib would share a port that another view has.
  server_->set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->set_tcp_nodelay(true).set_keep_alive_timeout(1).set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"},
       {"Cache-Control", "no-store"}});
  server_->set_pre_routing_handler([this](const Request& request, Response& response) {
    if (!is_ours(request.get_header_value("Host"), address_.host)) {
      refuse(response, 403, "open this view by its address, or by the name given to --listen");
    } else if (request.method != "GET" && request.method != "HEAD") {
      refuse(response, 405, "the view can only be read");
    } else {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    return httplib::Server::HandlerResponse::Handled;
  });
  const bool any_port = address_.port == 0;
  const int port = any_port ? server_->bind_to_any_port(address_.host) : address_.port;
  if (port < 0 || !(any_port || server_->bind_to_port(address_.host, port))) {
    throw RunError("cannot listen at " + url() + ": it is in use, or not an address of this machine");
  }
  address_.port = port;
}

ViewServer::~ViewServer() {
  if (!serving_.valid()) return;
  server_->stop();
  serving_.wait();
}

std::string ViewServer::url() const { return fmt::format("http://{}/", address_text(address_)); }

void ViewServer::serve(const RunFolder& folder) {
  serving_ = std::async(std::launch::async, [this, folder] {
    // Of this thread, and so of all the view's: local nodes come first.
    setpriority(PRIO_PROCESS, gettid(), std::max(kNiceness, getpriority(PRIO_PROCESS, gettid())));
    Answers answers(folder);
    add_routes(*server_, answers);
    server_->listen_after_bind();
  });
  while (!server_->is_running()) {
    if (serving_.wait_for(std::chrono::milliseconds(2)) == std::future_status::ready) return serving_.get();
  }
}

}  // namespace myelin
