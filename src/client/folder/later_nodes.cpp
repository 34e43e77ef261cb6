#include "client/folder/later_nodes.h"

#include "client/session.h"

namespace myelin {

RunFolder with_later_nodes(const RunFolder& folder) {
  if (folder.manifest().local) return folder;
  Session session(folder);
  session.wait([](Client& client) { return client.cluster().known(); });
  const std::optional<msg::Roster> roster =
      session.look([](Client& client, Nanos /*now*/) { return client.cluster().later_roster(); });
  return roster ? folder.with(*roster) : folder;
}

}  // namespace myelin
