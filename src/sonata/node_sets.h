#pragma once

#include "sonata/network.h"

namespace myelin::sonata {

// By population, whether each row is in the set. Populations without such a row are left out.
using NodeSet = std::map<std::string, std::vector<bool>>;

// `set` is the name of a node set or a population, "all", rules, a node's id, or a list of those. Throws
// InputError.
NodeSet select_nodes(const Setting& set, const Config& config, Network& network);

}  // namespace myelin::sonata
