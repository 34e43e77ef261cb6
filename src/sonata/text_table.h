#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "sonata/value.h"

namespace myelin::sonata {

// By name. NULL is left out.
using Record = std::map<std::string, Value>;

// Reads one of SONATA's CSV files, which have a header and spaces between their fields. Each record must have
// numbers in the `required` columns. Throws InputError.
void read_records(const std::filesystem::path& file, const std::vector<std::string>& required,
                  const std::function<void(Record)>& take);

}  // namespace myelin::sonata
