// What a run's command says of the disks while it watches.
#pragma once

#include "client/reports/disk_outlook.h"

namespace myelin {

class DiskNotes {
 public:
  // A forecast is repeated only once a quarter of its time is left.
  std::vector<std::string> news(const DiskOutlook& outlook) {
    std::vector<std::string> lines;
    if (!outlook.archive_trouble.empty() && !archive_in_trouble_) lines.push_back(outlook.archive_trouble);
    archive_in_trouble_ = !outlook.archive_trouble.empty();
    if (!outlook.warning.empty() && outlook.first->ticks() < told_ticks_ / 4) {
      told_ticks_ = outlook.first->ticks();
      lines.push_back(outlook.warning);
    }
    return lines;
  }

 private:
  double told_ticks_ = std::numeric_limits<double>::infinity();
  bool archive_in_trouble_ = false;
};

}  // namespace myelin
