#include "client/repair/run_check.h"

#include "client/reading/certain_progress.h"
#include "client/repair/given_up.h"

namespace myelin {

RecordCheck check_run(const RunFolder& folder, Nanos reading_time, const WorkMeter& meter) {
  Session session(folder, Session::Nodes::kOfTheFolder);
  session.change([](Client& client) { client.cluster().survey(true); });
  await_certainty(session, RunClaim::stands(folder.path()));
  session.wait([](Client& client) { return client.cluster().surveyed(); }, 2 * kSecond);
  std::vector<std::string> given_up;
  const std::string doubt = session.change([&](Client& client) {
    client.cluster().survey(false);
    given_up = describe_given_up(client.cluster());
    return client.cluster().certain() ? "" : client.cluster().doubt();
  });
  RecordCheck check = check_record(*folder.setup(), session, reading_time, meter);
  if (!doubt.empty()) check.problems.push_back(doubt);
  check.doubt = doubt;
  check.given_up = std::move(given_up);
  return check;
}

}  // namespace myelin
