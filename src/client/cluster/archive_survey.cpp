#include "client/cluster/archive_survey.h"

#include <fmt/core.h>

#include <set>
#include <utility>

#include "archive/admission.h"
#include "client/cluster/cluster_file.h"
#include "client/folder/stalled_disks.h"
#include "platform/posix/interruption.h"
#include "protocol/messages.h"

namespace myelin {
namespace {

constexpr Nanos kRepeat = 100 * kMillisecond;
constexpr Nanos kSurveySilence = 3 * kSecond;
constexpr Nanos kLongestLook = 600 * kSecond;
constexpr Nanos kLongestDeletion = 60 * kSecond;

bool holds(const archive::Catalog& catalog, RunId run) {
  return std::ranges::binary_search(catalog.contents->runs, run, {}, &archive::Listing::run);
}

bool has_deleted(const archive::Catalog& catalog, RunId run) {
  return std::ranges::binary_search(catalog.contents->deleted, run);
}

}  // namespace

ArchiveSurvey::ArchiveSurvey(std::vector<NodeSpec> nodes, Bytes key, std::size_t enough)
    : nodes_(std::move(nodes)),
      contacts_(nodes_.size()),
      host_(PosixHost::open({.nodes = addresses_of(nodes_), .key = std::move(key)})),
      enough_(enough) {
  ask(0, archive::CatalogRequest{}, [](const Contact& /*contact*/) { return true; }, kLongestLook);
}

std::vector<std::string> ArchiveSurvey::silent() const {
  std::vector<std::string> names;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!contacts_[node].catalog && !nodes_[node].retired) names.push_back(nodes_[node].name);
  }
  return names;
}

std::vector<std::string> ArchiveSurvey::hung() const {
  return names_where([](const Contact& contact) { return contact.catalog->disk_hangs; });
}

std::vector<std::string> ArchiveSurvey::holders(RunId run) const {
  return names_where([&](const Contact& contact) { return holds(*contact.catalog, run); });
}

std::vector<std::string> ArchiveSurvey::names_where(const Test& test) const {
  std::vector<std::string> names;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (contacts_[node].catalog && test(contacts_[node])) names.push_back(nodes_[node].name);
  }
  return names;
}

std::vector<RunId> ArchiveSurvey::runs() const {
  std::set<RunId> held;
  std::set<RunId> deleted;
  for (const Contact& contact : contacts_) {
    if (!contact.catalog) continue;
    for (const archive::Listing& listing : contact.catalog->contents->runs) held.insert(listing.run);
    deleted.insert(contact.catalog->contents->deleted.begin(), contact.catalog->contents->deleted.end());
  }
  std::vector<RunId> runs;
  std::ranges::set_difference(held, deleted, std::back_inserter(runs));
  return runs;
}

std::vector<RunId> ArchiveSurvey::runs_on(const std::string& node) const {
  std::vector<RunId> found = runs();
  std::erase_if(found, [&](RunId run) { return std::ranges::count(holders(run), node) == 0; });
  return found;
}

std::size_t ArchiveSurvey::machines_where(const Test& test) const {
  std::set<std::uint32_t> machines;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (contacts_[node].catalog && test(contacts_[node])) machines.insert(nodes_[node].machine);
  }
  return machines.size();
}

std::size_t ArchiveSurvey::machines_answering() const {
  return machines_where([](const Contact& /*contact*/) { return true; });
}

bool ArchiveSurvey::is_live(RunId run) const {
  return machines_where([&](const Contact& contact) { return contact.catalog->open.is_live(run); }) > 0;
}

bool ArchiveSurvey::knows_deleted(RunId run) const {
  return machines_where([&](const Contact& contact) { return has_deleted(*contact.catalog, run); }) > 0;
}

std::vector<archive::Disk> ArchiveSurvey::disks(RunId run, bool afresh) {
  for (Contact& contact : contacts_) contact.inventory.reset();
  const auto done = [run](const Contact& contact) {
    return contact.inventory || !holds(*contact.catalog, run);
  };
  ask(run, archive::InventoryRequest{afresh}, done, kLongestLook);
  std::vector<archive::Disk> disks;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const Contact& contact = contacts_[node];
    if (!contact.catalog) continue;
    disks.push_back({{nodes_[node].name, nodes_[node].machine, nodes_[node].zone},
                     contact.catalog->writable,
                     contact.catalog->open.run == run,
                     contact.inventory.value_or(archive::Inventory{}),
                     contact.catalog->draining});
  }
  return disks;
}

void ArchiveSurvey::pass_over_missed_end(RunId run) {
  if (!is_live(run)) return;
  std::vector<archive::Disk> others = disks(run, true);
  const auto in_it = [&](const Contact& contact) { return contact.catalog->open.is_live(run); };
  const auto led = [&](const Contact& contact) { return in_it(contact) && contact.catalog->open.led; };
  std::vector<std::string> unheard = names_where(in_it);
  if (unheard.size() > 1 && !names_where(led).empty()) return;
  std::erase_if(
      others, [&](const archive::Disk& disk) { return std::ranges::count(unheard, disk.machine.name) > 0; });
  std::ranges::copy(silent(), std::back_inserter(unheard));
  const Quorum quorum = archive::quorum_of(others, unheard);
  if (!quorum.shown || quorum.intact < 2 || !quorum.newest.state->over_at_end) return;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (contacts_[node].catalog && in_it(contacts_[node])) disconnected(node);
  }
}

std::size_t ArchiveSurvey::erase(RunId run) {
  const auto done = [run](const Contact& contact) {
    return has_deleted(*contact.catalog, run) && !holds(*contact.catalog, run);
  };
  ask(run, archive::Delete{}, done, kLongestDeletion);
  return machines_where([&](const Contact& contact) { return has_deleted(*contact.catalog, run); });
}

void ArchiveSurvey::ask(RunId run, const archive::Message& request, Test done, Nanos patience) {
  run_ = run;
  request_ = archive::encode_message(run, request);
  done_ = std::move(done);
  ask_at_ = host_->now();
  deadline_ = ask_at_ + patience;
  for (Contact& contact : contacts_) contact.heard = ask_at_;
  host_->run(*this);
}

void ArchiveSurvey::receive(Peer from, ByteView bytes) {
  const Envelope envelope = decode_envelope(bytes);
  const auto* content = std::get_if<msg::Archive>(&envelope.message);
  Contact& contact = contacts_[from];
  if (content == nullptr) return;
  contact.heard = host_->now();
  archive::Message message = archive::decode_message(content->message);
  auto* catalog = std::get_if<archive::Catalog>(&message);
  if (contact.down) {
    contact.back |= catalog != nullptr && !catalog->disk_hangs;
  } else if (catalog != nullptr) {
    archive::update(contact.catalog, std::move(*catalog));
  } else if (const auto* answer = std::get_if<archive::InventoryAnswer>(&message)) {
    if (envelope.run == run_) contact.inventory = archive::decode_inventory(answer->inventory);
  }
}

// Where too few machines are left without them, all disks may have stalled for a moment.
bool ArchiveSurvey::settle_hung_disks(bool out_of_time) {
  std::set<std::uint32_t> sound;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const Contact& contact = contacts_[node];
    if (contact.back || (contact.catalog && !contact.catalog->disk_hangs && done_(contact)))
      sound.insert(nodes_[node].machine);
  }
  const bool spare = sound.size() >= enough_;
  std::vector<std::string> awaited;
  bool only_hung_ones = true;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const Contact& contact = contacts_[node];
    const bool done = contact.catalog && done_(contact);
    if (!contact.catalog || !contact.catalog->disk_hangs) {
      only_hung_ones &= done || contact.down;
    } else if (spare || (out_of_time && !done)) {
      disconnected(node);
    } else if (!done) {
      awaited.push_back(nodes_[node].name);
    }
  }
  const bool stalled = only_hung_ones && !awaited.empty();
  if (stalled && !std::exchange(told_of_wait_, true)) fmt::print(stderr, "{}\n", waiting_for_disks(awaited));
  return stalled;
}

void ArchiveSurvey::ask_for_catalog(NodeId node) {
  const std::optional<archive::Catalog>& known = contacts_[node].catalog;
  const archive::CatalogRequest request{known ? known->version : 0};
  host_->send(node, Channel::kUrgent, archive::encode_message(0, request));
}

Nanos ArchiveSurvey::poll() {
  const Nanos now = host_->now();
  const bool due = now >= ask_at_;
  if (due) ask_at_ = now + kRepeat;
  if (told_of_wait_ && impatient()) deadline_ = now;
  const bool stalled = settle_hung_disks(now >= deadline_);
  bool waiting = false;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    Contact& contact = contacts_[node];
    if (contact.down || (contact.catalog && done_(contact))) {
      // It may have been silent, or its disk stalled, for only a moment.
      if (stalled && due) ask_for_catalog(node);
      continue;
    }
    if (contact.inflow.flows(*host_, node)) contact.heard = now;
    if (now > contact.heard + kSurveySilence) disconnected(node);
    waiting |= !contact.down;
    if (!due || contact.down) continue;
    host_->send(node, Channel::kUrgent, request_);
    // Its answer shows that the node is still at work.
    if (contact.catalog) ask_for_catalog(node);
  }
  if (!waiting || now >= deadline_) host_->stop();
  return ask_at_;
}

}  // namespace myelin
