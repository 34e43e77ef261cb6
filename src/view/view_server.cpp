#include "view/view_server.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/errors.h"
#include "base/text.h"
#include "client/cluster/cluster_file.h"
#include "client/reports/figures.h"
#include "view/answers.h"
#include "view/page_files.h"

namespace myelin {
namespace {

constexpr int kNiceness = 10;
constexpr std::string_view kTracePath = "/api/trace/";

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

HttpResponse reply(std::string body, const std::string& type, unsigned status = 200) {
  return {status,
          {{"Content-Type", type + "; charset=utf-8"},
           {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
           {"X-Content-Type-Options", "nosniff"},
           {"Cache-Control", "no-store"}},
          std::move(body)};
}

HttpResponse refusal(unsigned status, const std::string& cause) {
  return reply(cause + "\n", "text/plain", status);
}

HttpResponse json(const nlohmann::ordered_json& value) { return reply(json_text(value), "application/json"); }

std::optional<Tick> window_end(const std::string& query) {
  return query.starts_with("to=") ? parse_number<Tick>(query.substr(3)) : std::nullopt;
}

HttpResponse trace_window(Answers& answers, const HttpRequest& request) {
  const std::optional<Tick> to = window_end(request.query);
  if (!to) return refusal(400, "a trace needs the parameter `to`, which must be a tick");
  const auto index = parse_number<std::size_t>(request.path.substr(kTracePath.size()));
  const nlohmann::ordered_json trace = answers.trace(index.value_or(SIZE_MAX), *to);
  return trace.is_null() ? refusal(404, "there is no such trace") : json(trace);
}

HttpResponse window(Answers& answers, const std::string& query) {
  const std::optional<Tick> to = query.empty() ? kMaxTick : window_end(query);
  return to ? json(answers.window(*to)) : refusal(400, "the only parameter is `to`, which must be a tick");
}

HttpResponse page_file(const std::string& path) {
  const std::string name = path == "/" ? "index.html" : path.substr(path.starts_with('/') ? 1 : 0);
  const auto file = page_files().find(name);
  if (file == page_files().end()) return refusal(404, "there is no such page");
  const std::string extension = name.substr(name.rfind('.') + 1);
  return reply(std::string(file->second), "text/" + (extension == "js" ? "javascript" : extension));
}

std::string new_secret() {
  std::array<std::uint8_t, 16> bytes{};
  MYELIN_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return fmt::format("/{:02x}", fmt::join(bytes, ""));
}

// In a time that tells nothing of the secret.
bool begins_with(const std::string& path, const std::string& secret) {
  return path.size() > secret.size() && CRYPTO_memcmp(path.data(), secret.data(), secret.size()) == 0;
}

HttpResponse route(Answers& answers, const HttpRequest& request) {
  if (request.method != "GET" && request.method != "HEAD") return refusal(405, "the view can only be read");
  try {
    if (request.path == "/api/model") return json(answers.model());
    if (request.path == "/api/state") return json(answers.state());
    if (request.path == "/api/window") return window(answers, request.query);
    if (request.path.starts_with(kTracePath)) return trace_window(answers, request);
    if (request.path == "/metrics") return reply(answers.metrics(), "text/plain; version=0.0.4");
  } catch (const std::exception& failure) {
    return refusal(503, failure.what());
  }
  return page_file(request.path);
}

}  // namespace

ViewServer::ViewServer(Address address) : address_(std::move(address)), secret_(new_secret()) {
  try {
    address_.port = server_.emplace(address_).port();
  } catch (const std::runtime_error&) {
    throw RunError("cannot listen at " + address_text(address_) +
                   ": it is in use, or not an address of this machine");
  }
}

ViewServer::~ViewServer() {
  if (!serving_.valid()) return;
  server_->stop();
  serving_.wait();
}

std::string ViewServer::url() const { return fmt::format("http://{}{}/", address_text(address_), secret_); }

void ViewServer::serve(const RunFolder& folder) {
  std::promise<void> opening;
  const std::future<void> opened = opening.get_future();
  serving_ = std::async(std::launch::async, [this, folder, opening = std::move(opening)]() mutable {
    // Of this thread, and so of all the view's: local nodes come first.
    setpriority(PRIO_PROCESS, gettid(), std::max(kNiceness, getpriority(PRIO_PROCESS, gettid())));
    Answers answers(folder);
    opening.set_value();
    server_->serve([&](HttpRequest request) {
      if (!is_ours(request.host, address_.host))
        return refusal(403, "open this view by its address, or by the name given to --listen");
      if (begins_with(request.path, secret_)) {
        request.path.erase(0, secret_.size());
      } else if (!has_open_metrics_ || request.path != "/metrics") {
        return refusal(403, "open the whole address that the command printed");
      }
      return route(answers, request);
    });
  });
  while (opened.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    if (serving_.wait_for(std::chrono::milliseconds(2)) == std::future_status::ready) return serving_.get();
  }
}

}  // namespace myelin
