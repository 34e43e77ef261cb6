#include "store/transfer.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Both ends are on one disk, and the test is the link between them.
class TransferTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  TransferTest() {
    for (std::size_t index = 0; index < content.size(); ++index) content[index] = index * 31 % 251;
    files().replace("from/file", content);
    offer();
    download.emplace(upload->name(), "to/file", disk,
                     [this](const std::shared_ptr<TemporaryFile>& file, const std::string& error) {
                       if (file) file->put_in_place(files(), "to/file");
                       failure = error;
                       download.reset();
                     });
  }

  void offer() {
    upload.emplace(Payload::of_file("from/file", content.size(), 7), disk, [this](msg::ParcelPiece piece) {
      sent_bytes += piece.bytes.size();
      on_the_wire.push_back(std::move(piece));
    });
  }

  // The link loses all after so many pieces.
  void run(Nanos time, std::size_t pieces = SIZE_MAX) {
    run_for(time, [&] {
      for (const msg::ParcelPiece& piece : std::exchange(on_the_wire, {})) {
        if (!download || pieces == 0) continue;
        --pieces;
        download->receive(piece, context.now);
      }
      if (!download) return;
      for (const msg::ParcelRequest& request : download->requests(context.now)) upload->receive(request);
    });
  }

  Bytes content = Bytes((8 << 20) + 5);
  DiskQueue disk = disk_queue(context.host, DiskLane::kArchive);
  std::optional<Upload> upload;
  std::optional<Download> download;
  std::vector<msg::ParcelPiece> on_the_wire;
  std::size_t sent_bytes = 0;
  std::string failure;
};

TEST_F(TransferTest, SendsEachByteOnce) {
  run(kSecond);
  EXPECT_TRUE(files().read("to/file") == content);
  EXPECT_EQ(sent_bytes, content.size());
  EXPECT_EQ(files().temporary_files(), 0);
}

TEST_F(TransferTest, GoesOnFromWhereItWasWithASenderThatHasRestarted) {
  run(kSecond, 100);
  EXPECT_TRUE(files().list("to").empty());
  offer();
  upload->give_notice();
  sent_bytes = 0;
  run(kSecond);
  EXPECT_TRUE(files().read("to/file") == content);
  EXPECT_EQ(sent_bytes, content.size() - 100 * kParcelPieceBytes);
}

TEST_F(TransferTest, AsksForNoMoreWhileItsDiskHangs) {
  download.emplace(upload->name(), "to/file", [](const auto&...) {}, nullptr);
  run(10 * kSecond);
  EXPECT_LE(sent_bytes, 4 << 20);
}

TEST_F(TransferTest, LeavesNothingOnAFullDisk) {
  run(kSecond, 40);
  ASSERT_EQ(files().temporary_files(), 1);
  files().full = true;
  run(5 * kSecond);
  EXPECT_THAT(failure, ::testing::HasSubstr("No space"));
  EXPECT_EQ(files().temporary_files(), 0);
  EXPECT_FALSE(files().exists("to/file"));
}

TEST_F(TransferTest, LeavesNothingIfItIsGivenUp) {
  run(kSecond, 40);
  download.reset();
  run(kSecond);
  EXPECT_EQ(files().temporary_files(), 0);
}

TEST_F(TransferTest, ARecordOfManyPartsIsCheckedToItsLastByte) {
  Bytes file = single_record_file(FileKind::kSnapshot, content, 5);
  const auto passes = [&] {
    files().replace("checked", file);
    return check_records(files(), "checked", FileKind::kSnapshot, 5).has_value();
  };
  EXPECT_TRUE(passes());
  file.push_back(0);
  EXPECT_FALSE(passes());
  file.resize(file.size() - 2);
  EXPECT_FALSE(passes());
  file.push_back(content.back() + 1);
  EXPECT_FALSE(passes());
}

}  // namespace
}  // namespace myelin
