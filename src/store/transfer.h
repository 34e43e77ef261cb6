// How a large file gets from one node's disk to another's, in a few megabytes of memory at each end. It is a
// parcel: the sender gives notice of it, and the receiver asks for the pieces, again from the last that it
// has if they stop coming. Its name follows from its content, so any node that has it can go on.
#pragma once

#include <set>

#include "platform/lifeline.h"
#include "platform/record_file.h"
#include "platform/temporary_file.h"
#include "protocol/parcels.h"

namespace myelin {

// Runs `work` on a disk lane, and then `done` with the RunError that it threw, if any. Jobs keep their order.
using DiskQueue =
    std::function<void(std::function<void(Files&)> work, std::function<void(const std::string&)> done)>;
DiskQueue disk_queue(Host& host, DiskLane lane);

// What is sent: bytes from memory, and then stretches of files.
struct Payload {
  static Payload of(Bytes bytes);
  static Payload of_file(const std::string& path, std::size_t size, Digest digest);

  Bytes head;
  std::vector<FileExtent> extents;
  Digest digest = 0;

  std::size_t size() const;
  // Throws DiskError if a file has gone or shrunk.
  Bytes read(Files& files, std::size_t offset = 0, std::size_t most = SIZE_MAX) const;
};

class Upload {
 public:
  Upload(Payload payload, DiskQueue disk, std::function<void(msg::ParcelPiece)> send);

  const msg::ParcelName& name() const { return name_; }
  // Not while pieces are being read: the receiver would take those for lost.
  void give_notice();
  void receive(const msg::ParcelRequest& request);
  bool reading() const { return reading_; }
  // Its last piece has left, or its files can no longer be read.
  bool over() const { return over_; }

 private:
  void read_next();

  const std::shared_ptr<const Payload> payload_;
  const msg::ParcelName name_;
  const DiskQueue disk_;
  const std::function<void(msg::ParcelPiece)> send_;
  std::set<std::uint64_t> wanted_;  // offsets
  bool reading_ = false;
  bool over_ = false;
  Lifeline lifeline_;
};

class Download {
 public:
  // Gets the whole file, or else an error. The file is removed once the download has been destroyed, but
  // after the jobs that are in the queue by then, one of which should check it and put it in place.
  using Done = std::function<void(const std::shared_ptr<TemporaryFile>& file, const std::string& error)>;

  Download(msg::ParcelName name, const std::string& neighbour, DiskQueue disk, Done done);
  ~Download();
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

  const msg::ParcelName& name() const { return assembly_.name(); }
  // A piece or a notice. Throws DecodeError.
  void receive(const msg::ParcelPiece& piece, Nanos now);
  // What to send now, to be at most `window` pieces ahead. None while the disk is behind.
  std::vector<msg::ParcelRequest> requests(Nanos now, std::size_t window = kParcelWindow);
  // For how long it has been waiting for its sender.
  Nanos silence(Nanos now) const { return writing_ ? 0 : now - moved_at_.value_or(now); }

 private:
  void write_next();

  ParcelAssembly assembly_;
  const std::shared_ptr<TemporaryFile> file_;
  const DiskQueue disk_;
  const Done done_;
  bool writing_ = false;
  std::optional<Nanos> moved_at_;  // nothing until the first call after a write
  Lifeline lifeline_;
};

}  // namespace myelin
