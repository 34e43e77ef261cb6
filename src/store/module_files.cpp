#include "store/module_files.h"

#include "base/errors.h"
#include "base/hash.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/snapshots.h"

namespace myelin {
namespace {

using Kind = FileId::Kind;

std::string folder_of(RunId run, Kind kind, ModuleId module) {
  return fmt::format("{}/{}", layout::pages(run, kind == Kind::kKeptPage), module);
}

}  // namespace

std::string path_of(RunId run, const FileId& id) {
  if (id.kind == Kind::kList) return layout::list_piece(run, id.module, id.number);
  if (id.kind == Kind::kSnapshot) return layout::snapshot(run, id.module, id.number);
  return fmt::format("{}/{:013}", folder_of(run, id.kind, id.module), id.number);
}

bool is_module_file(ByteView file, RunId run, const FileId& id) {
  if (id.kind == Kind::kSnapshot) return is_snapshot_file(file, run, id.module, id.number);
  return id.kind == Kind::kList ? is_list_file(file, run, id.module, id.number) : is_page_file(file, id);
}

Bytes read_module_file(Files& files, RunId run, const FileId& id) {
  Bytes file = files.read_if_there(path_of(run, id));
  return is_module_file(file, run, id) ? file : Bytes();
}

std::optional<CheckedFile> check_module_file(Files& files, const std::string& path, RunId run,
                                             const FileId& id) {
  if (id.kind == Kind::kSnapshot) return check_snapshot_file(files, path, run, id.module, id.number);
  const Bytes file = files.read_if_there(path);
  if (!is_module_file(file, run, id)) return std::nullopt;
  return CheckedFile{.bytes = file.size(), .digest = hash(file)};
}

Bytes read_durable_file(Files& files, RunId run, const FileId& id) {
  return files.is_unsynced(path_of(run, id)) ? Bytes() : read_module_file(files, run, id);
}

void drop_if_damaged(Files& files, RunId run, const FileId& id) {
  if (!check_module_file(files, path_of(run, id), run, id)) files.remove(path_of(run, id));
}

void write_module_file(Files& files, RunId run, const FileId& id, ByteView file) {
  MYELIN_WELL_FORMED(is_module_file(file, run, id));
  if (if_readable([&] { return read_durable_file(files, run, id); }).empty())
    files.replace(path_of(run, id), file);
}

void write_list_pieces(Files& files, RunId run, const std::vector<msg::ListPiece>& pieces) {
  for (const auto& [parts, piece, record] : pieces) {
    for (const ModuleId part : parts)
      write_module_file(files, run, {Kind::kList, part, piece}, list_file(record, run, part, piece));
  }
}

bool read_lists(Files& files, const Setup& setup, ModuleId module, SynapseLists* lists) {
  for (std::uint32_t piece = 0, pieces = list_pieces(setup, module); piece < pieces; ++piece) {
    const Bytes file = read_module_file(files, setup.id, {Kind::kList, module, piece});
    if (file.empty()) return false;
    if (lists != nullptr) join_list_file(setup, module, piece, file, *lists);
  }
  return true;
}

void remove_lists(Files& files, const Setup& setup, ModuleId module) {
  for (std::uint32_t piece = 0, pieces = list_pieces(setup, module); piece < pieces; ++piece)
    files.remove(layout::list_piece(setup.id, module, piece));
}

bool has_pages(Files& files, const Setup& setup, const Checkpoint& checkpoint, const TrustPage& trust) {
  for (std::size_t page = 0; page < checkpoint.pages.size(); ++page) {
    const FileId id = page_of(setup.options, checkpoint, page);
    if (trust && trust(id)) continue;
    if (if_readable([&] { return read_module_file(files, setup.id, id); }).empty()) return false;
  }
  return true;
}

CheckpointPtr whole_checkpoint_by(Files& files, const Setup& setup, const Tail& tail, Tick tick,
                                  const TrustPage& trust) {
  CheckpointPtr found = tail.checkpoint_by(tick);
  while (found && !has_pages(files, setup, *found, trust)) found = tail.checkpoint_by(found->tick - 1);
  return found;
}

std::vector<Tick> list_pages(Files& files, RunId run, Kind kind, ModuleId module) {
  std::vector<Tick> ticks;
  for (const auto& [tick, name] : numbered_in<Tick>(files, folder_of(run, kind, module)))
    ticks.push_back(tick);
  return ticks;
}

void remove_pages_before(Files& files, RunId run, ModuleId module, Tick tick) {
  for (const Tick page : list_pages(files, run, Kind::kPage, module)) {
    if (page < tick) files.remove(path_of(run, {Kind::kPage, module, page}));
  }
}

}  // namespace myelin
