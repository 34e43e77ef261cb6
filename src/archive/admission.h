// Lets the logs of a run at rest count again that were copied or damaged. No leader is there to.
#pragma once

#include "archive/redundancy.h"
#include "control/founding/quorum.h"

namespace myelin::archive {

Quorum quorum_of(const std::vector<Disk>& disks, const std::vector<std::string>& silent);
// By node. Empty unless the rule holds.
std::map<std::string, Admission> admissions(const std::vector<Disk>& disks,
                                            const std::vector<std::string>& silent);
// No member may have the log open. Throws RunError.
void admit(Files& files, RunId run, const Inventory& seen, const Admission& admission);

}  // namespace myelin::archive
