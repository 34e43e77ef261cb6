#include "client/folder/linked_copy.h"

#include <fcntl.h>

#include "base/errors.h"
#include "client/folder/node_data.h"
#include "platform/posix/descriptor.h"

namespace myelin {

void check_own_lock(const std::filesystem::path& folder) {
  if (if_readable([&] { return posix::Descriptor(folder / kLockFile, O_RDONLY).locked_elsewhere(); })) {
    throw InputError(folder.string() +
                     " is a hard-linked copy, and shares its files with a run that is in progress: wait for "
                     "that one, or stop it by its own folder");
  }
}

void check_own_nodes(const RunFolder& folder) {
  if (!folder.manifest().has_own_nodes()) return;
  check_own_lock(folder.path());
  // The nodes may have outlived their command.
  if (RunClaim::stands(folder.path())) return;
  for (NodeId node = 0; node < folder.setup()->nodes.size(); ++node) {
    if_readable([&] {
      on_node_data(folder, node, &check_own_lock);
      return true;
    });
  }
}

}  // namespace myelin
