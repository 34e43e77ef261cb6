// How a command is given a cluster's run whose folder is lost.
#pragma once

#include <CLI/App.hpp>
#include <charconv>

#include "base/errors.h"
#include "store/layout.h"

namespace myelin {

inline void add_lost_folder_option(CLI::App& command, std::filesystem::path& cluster) {
  command.add_option("--cluster", cluster, "For a run whose folder is lost: RUN is then its id")
      ->type_name("FILE");
}

inline RunId parse_run_id(const std::string& text) {
  RunId run = 0;
  std::from_chars(text.data(), text.data() + text.size(), run, 16);
  if (layout::run_folder(run) != text)
    throw InputError("with --cluster, RUN is an id of 16 digits, as `myelin cluster runs` gives it");
  return run;
}

}  // namespace myelin
