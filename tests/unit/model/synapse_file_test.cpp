#include "model/synapse_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "unit/model/example.h"

namespace myelin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

SynapseList read(const std::string& text, std::size_t most_rows = 1'000'000) {
  std::istringstream in(text);
  return read_synapse_file(in, "s.csv", {10, 20, most_rows});
}

std::string refusal(const std::string& text) {
  return refusal_by([&] { read(text); });
}

TEST(SynapseFile, ReadsTheSameHoweverItWasSaved) {
  for (const char* text : {
           "source,target,weight,delay\n0,19,0.5,2\n9,0,-1.25,255\n",
           "source,target,weight,delay\n0,19,0.5,2\n9,0,-1.25,255",
           "\xEF\xBB\xBFsource,target,weight,delay\r\n0,19,0.5,2\r\n9,0,-1.25,255\r\n",
           "source,target,weight,delay\r0,19,0.5,2\r9,0,-1.25,255\r",
           "Delay, WEIGHT ,target,Source\n 2 , +0.5, 19, 0\n255,-1.25,0,9\n",
           "\n\nsource,target,weight,delay,\n\n0,19,0.5,2,\n,,,\n  \n9,0,-1.25,255,\n\n",
           "\"source\",\"target\",\"weight\",\"delay\"\n\"0\",\" 19\",\"0.5\",\"2\"\n9,0,-1.25,255\n",
           "source;target;weight;delay\n0;19;0.5;2\n9;0;-1.25;255\n",
           "source\ttarget\tweight\tdelay\n0\t19\t0.5\t2\n9\t0\t-1.25\t255\n",
           "\t\n\tsource,\ttarget,\tweight,\tdelay\n\t0,\t19,\t0.5,\t2\n\t9,\t0,\t-1.25,\t255\n",
           "\tsource\ttarget\tweight\tdelay\n0\t0\t19\t0.5\t2\n1\t9\t0\t-1.25\t255\n",
           "# source,target,weight,delay\n0.0e+00,1.9e+01,5.0e-01,2.0e+00\n9.0,0.0,-1.25,255.0\n",
           ",source,target,weight,delay,note\n0,0,19,0.5,2,\"a, b\nc\"\n1,9,0,-1.25,255,\n",
           "# columns = ['i', 'j', 'weight', 'delay']\n0.0e+00\t1.9e+01\t0.5\t2.0\n9.0\t0.0\t-1.25\t255.0\n",
           ("#columns=(\"j\", \"i\", \"delay\", \"U\", \"weight\")\r\n19 0\t2 0.1 0.5\r\n0 9 255 0.1 "
            "-1.25\r\n"),
           "# columns = ['weight', 'delay']\n0 19 0.5 2\n9 0 -1.25 255\n",
           "0.0e+00 1.9e+01 5.0e-01 2.0e+00\n9.0e+00 0.0e+00 -1.25e+00 2.55e+02\n",
           "# source target weight delay\n0 19 0.5 2\n9 0 -1.25 255\n# the end, at last\n",
           "# source target weight delay\n0,19,0.5,2\n9,0,-1.25,255\n",
           "# source, target, weight, delay\n0 19 0.5 2\n9 0 -1.25 255\n",
           "# a \"title\n#\n# target source weight delay\n# - - nA ms\n19\t0\t0.5\t2\n0\t9\t-1.25\t255\n",
           ("# each source has a target, a weight and a "
            "delay\ntarget;source;weight;delay\n19;0;0.5;2\n0;9;-1.25;255"),
           ("  source  target  weight  delay \n       0      19    0.50      2\n       9       0   -1.25    "
            "255 \n"),
           "sep=;\r\nsource;target;weight;delay\r\n0;19;0.5;2\r\n9;0;-1.25;255\r\n",
           "# id,source,target,weight,delay\n#1,0,19,0.5,2\n#2,9,0,-1.25,255\n",
           ",source,target,weight,delay\n0,0,19,0.5,2\n# 1,3,3,1,1\n# a note\n2,9,0,-1.25,255\n",
           "id\tsource\ttarget\tweight\tdelay\n0\t0\t19\t0.5\t2\n#\t1\t3\t3\t1\t1\n2\t9\t0\t-1.25\t255",
           "source,target,weight,delay\n0,19,0.5,2\n# 5\" long\n9,0,-1.25,255\n# from \"model A\"\n",
           "source,target,weight,delay\n0,19,0.5,2\n\"# a, b\",,,\n9,0,-1.25,255\n",
           "source,target,weight,delay,note\n0,19,0.5,2,\"a\n# b\"\n9,0,-1.25,255\n",
           " source target weight delay\n# one two three four five\n0 19 0.5 2\n9 0 -1.25 255\n",
           " source target weight delay note\n0 19 0.5 2 \"layer 4\"\n9 0 -1.25 255 E(1)\n",
           " source target weight delay\n0 0 19 0.5 2\n1 9 0 -1.25 255\n",
           "# source target weight delay\n# a delay, weight, source and target\n0 19 0.5 2\n9 0 -1.25 255",
           "# source target weight delay\n0 19 0.5 2\n# Source Target Weight Delay\n9 0 -1.25 255\n",
           "0 19 0.5 2\n9 0 -1.25 255\n# source target weight delay\n",
           "id,source,target,weight,delay\n1,0,19,0.5,2\n# source target weight delay\n1b,9,0,-1.25,255\n",
           "n,source,target,weight,delay\n# source,target,weight and delay\n1,0,19,0.5,2\n2,9,0,-1.25,255",
           "projection,source,target,weight,delay\n3,0,19,0.5,2\n3,9,0,-1.25,255\n",
           "projection,source,target,weight,delay\nEE,0,19,0.5,2\nIE,9,0,-1.25,255\n",
           ",source,target,weight,delay\na,0,19,0.5,2\nb,9,0,-1.25,255\n",
           " source target weight delay\n0 19 0.5 2 \n9 0 -1.25 255 \n",
           " source target weight delay note\n0 19 0.5 2 7 \n9 0 -1.25 255 7 \n",
           "source;target;weight;delay\n0.000;19.000;0.500;2.000\n9.000;0.000;-1.250;255.000\n",
       }) {
    EXPECT_THAT(rows_of(read(text)), ElementsAre(Row(0, 19, 0.5, 2), Row(9, 0, -1.25, 255))) << text;
  }
}

// Large files are cut into pieces, which several threads parse.
TEST(SynapseFile, RowsAndLineNumbersSurviveTheCuts) {
  constexpr int kRows = 200'000;
  for (const char* end : {"\n", "\r\n", "\r"}) {
    std::string text = fmt::format("source,target,weight,delay,note{}", end);
    std::vector<Row> rows;
    for (int row = 0; row < kRows; ++row) {
      text += fmt::format("{},{},{}.5,{},\"a\n\"\"b\"{}", row % 10, row % 20, row, 1 + row % 255, end);
      rows.emplace_back(row % 10, row % 20, row + 0.5, 1 + row % 255);
    }
    std::ranges::stable_sort(rows, {}, [](const Row& row) { return std::get<0>(row); });
    EXPECT_TRUE(rows_of(read(text)) == rows);
    const std::string body = text.substr(text.find('0'));
    EXPECT_THAT(refusal(fmt::format("{0}0,0,0,0{1}{2}x{1}", text, end, body)),
                StartsWith("s.csv:400002: delay"));
    EXPECT_THAT(refusal_by([&] { read(text, 150'000); }),
                StartsWith("s.csv:300003: this goes past the limit"));
  }
}

TEST(SynapseFile, RefusesAnEndlessRow) {
  EXPECT_THAT(refusal("source,target,weight,delay\n0,0,1,1\n" + std::string(3 << 20, ' ')),
              testing::AllOf(StartsWith("s.csv:3: "), HasSubstr("1 MiB in a row")));
}

TEST(SynapseFile, BadRowsAreNamedByLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"10,0,1,1", R"(source must be a whole number from 0 to 9, not "10")"},
      {"0,-1,1,1", "target must be"},
      {"0,4294967296,1,1", "target must be"},
      {"0,0,nan,1", "weight must be"},
      {"0,0,1e39,1", "weight must be"},
      {"0,0,1 nA,1", "weight must be"},
      {"0,0,+-1,1", "weight must be"},
      {"0,0,1,0", "delay must be a whole number from 1 to 255"},
      {"0,0,1,1.5", "delay must be"},
      {"0,0,1,256", "delay must be"},
      {"0,0,,1", "the row has no weight"},
      {"0,0,1", "the row has no delay"},
      {"0,0,1,5,2", "more fields than the header"},
      {"0,0,\"1,5\",2", "decimal point"},
      {"0,0,\"1,2", "quotation mark"},
      {std::string(100'000, '1'), "64 KiB"},
      {std::string(2000, ','), "1024 columns"}};
  for (const auto& [row, cause] : cases) {
    for (const char* end : {"\n", "\r\n", "\r"}) {
      EXPECT_THAT(refusal(fmt::format("source,target,weight,delay{0}{0}0,0,1,1{0}{1}{0}", end, row)),
                  testing::AllOf(StartsWith("s.csv:4: "), HasSubstr(cause)));
    }
  }
}

TEST(SynapseFile, BadHeaders) {
  EXPECT_THAT(refusal(""), StartsWith("s.csv:1: the file is empty"));
  EXPECT_THAT(refusal("0,1,0.5,2\n"), StartsWith(R"(s.csv:1: the header has no "source" column)"));
  EXPECT_THAT(refusal("source,target,weight\n"), HasSubstr(R"(no "delay" column)"));
  EXPECT_THAT(refusal("source,target,weight,delay,Weight\n"), HasSubstr(R"(names "weight" twice)"));
  EXPECT_THAT(refusal(std::string("\xFF\xFEs\0o\0", 6)), HasSubstr("UTF-16"));
}

TEST(SynapseFile, GuessesNoColumnAndSkipsNoRow) {
  EXPECT_THAT(refusal("# post pre delay weight\n0 1 2 3\n"),
              StartsWith(R"(s.csv:1: the header has no "source")"));
  EXPECT_THAT(refusal("# note\n# columns = ['i', 'j', 'weight']\n0 1 2\n"),
              StartsWith(R"(s.csv:2: the header has no "delay")"));
  EXPECT_THAT(refusal("# source target weight delay\n0\t1\t0,5\t2\n"), HasSubstr("decimal point"));
  EXPECT_THAT(refusal(" source target weight delay\n 0 9 2 4 1\n"), HasSubstr("more fields than the header"));
  EXPECT_THAT(refusal(" source target weight delay\n5 9 2 4 1\n"), HasSubstr("more fields than the header"));
  EXPECT_THAT(refusal("0 1 2 3 4\n"), HasSubstr("without a header they are source, target"));
  EXPECT_THAT(refusal("source target weight delay U\n0 1  2 3\n"),
              StartsWith("s.csv:2: the row has 4 fields"));
  EXPECT_THAT(refusal("source,target,weight,delay\n#N/A,1,2,3\n"), StartsWith("s.csv:2: source must be"));
  for (const char* end : {"\n", "\r\n", "\r"}) {
    EXPECT_THAT(
        refusal(fmt::format("# a{0}# source target weight delay{0}# b{0}0 1 2 3 {0} {0}0 1 2 0.1{0}", end)),
        StartsWith("s.csv:6: delay must be"));
  }
}

TEST(SynapseFile, RefusesDecimalCommasThatASpareColumnWouldHide) {
  const std::string head = "source,target,weight,delay,note\n";
  for (const std::string& text : {head + "0,1,0,25,2\n0,2,-1,5,3\n", head + "0,1,0,25,2\n0,0,1,2,strong\n",
                                  std::string("source,target,delay,weight,note\n0,1,2,1,5e-3\n"),
                                  std::string("source,target,weight,delay,a,b\n0,1,0,25,2,0\n"),
                                  std::string("source,target,weight,delay,kind,note\n0,1,0,25,2,exc\n")}) {
    EXPECT_THAT(refusal(text), StartsWith("s.csv:2: the row may have a decimal comma")) << text;
  }
  for (const char* clear : {"0,0,0.5,2,7\n", "0,0,1,2,7.5\n", "0,0,1,2,\n"})
    EXPECT_EQ(rows_of(read(head + "0,1,3,25,2\n" + clear)).size(), 2) << clear;
  EXPECT_EQ(rows_of(read(head + "0,1,1e-3,25,2\n")).size(), 1);
  EXPECT_EQ(rows_of(read("source,target,weight,id,delay\n0,1,3,25,2\n")).size(), 1);
  EXPECT_EQ(rows_of(read("source;target;weight;delay;id\n0;1;3;25;2\n")).size(), 1);
}

TEST(SynapseFile, RefusesARowThatMayMeanTwoThings) {
  EXPECT_THAT(refusal("0\t1\t2\t3\n5\t1\t0.04\t2\n"), StartsWith("s.csv:1: the row 0 1 2 3 may be a header"));
  const std::string head = "source,target,weight,delay,note\n";
  EXPECT_THAT(refusal(head + "0,0,0.5,2\n0,1,0,25,2\n"),
              StartsWith("s.csv:3: the weight may have a decimal comma"));
  EXPECT_THAT(refusal(head + "0,1,0,25,2,\n"), StartsWith("s.csv:2: the weight may"));
  EXPECT_THAT(refusal("source,target,delay,weight,note\n0,1,2,0,25\n0,0,2,1\n"),
              StartsWith("s.csv:2: the weight may"));
  EXPECT_EQ(rows_of(read(head + "0,0,1,2\n0,1,3,25,strong\n0,1,0.5,25,7\n")).size(), 3);
  EXPECT_EQ(rows_of(read(head + "0,0,1,2,\n0,1,3,25,7\n")).size(), 2);
  EXPECT_THAT(refusal("source;target;weight;delay\n9;0;1;1\n1.000;0;1;1\n"),
              StartsWith("s.csv:3: an index may"));
  EXPECT_THAT(refusal("id,source,target,weight,delay\n0,0,0,1,1\n#1,0,0,1,1\n"),
              StartsWith("s.csv:3: the row may be a comment"));
}

TEST(SynapseFile, RefusesAFileThatMayMeanTwoThings) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"# source target weight delay\n0 1 2 5\n# target source delay weight\n7 3 8 4\n",
       "3: a second header"},
      {"source,target,weight,delay,x\n0,1,2,5,0\n# target,source,delay,weight\n7,3,8,4\n",
       "3: a second header"},
      {"# source target weight delay x\n0 1 2 5 0\n# x source target weight delay\n0 7 3 8 4\n",
       "3: a second"},
      {"# source target weight delay\n0 1 2 5\n# target source delay(ms) weight(nA)\n7 3 8 4\n",
       "3: a second"},
      {"# source target weight delay\n0 1 2 5\n# columns: target source delay weight\n7 3 8 4\n",
       "3: a second"},
      {"1 0 5 2\n7 3 8 4\n# target source delay weight\n", "3: a second header"},
      {"projection,source,target,weight,delay\n0,0,1,2,5\n1,0,0,-9,1\n", "3: the rows are of several"},
      {",source,target,weight,delay\n0,0,1,2,5\n1,3,7,4,8\nSum,3,8,6,13\n", "4: the row may be a summary"},
      {"id,source,target,weight,delay\n0,0,1,2,5\nTotal,0,1,2,5\n", "3: the row may be a summary"},
      {" source target weight delay note\n0 3 1 2 2 \n1 4 2 1 3 \n", "1: the first column may be an index"},
      {"# a\n source target weight delay a b\n5 3 1 2.0 2  7\n", "1: the first column may be an index"}};
  for (const auto& [text, cause] : cases) EXPECT_THAT(refusal(text), StartsWith("s.csv:" + cause)) << text;
}

TEST(SynapseFile, CommentsAndDoubtsSurviveTheCuts) {
  std::string text = "# a \"title\nsource,target,weight,delay,note\n";
  for (int row = 0; row < 200'000; ++row) text += "0,0,0.5,2\n# 1,1,\"1,1\n";
  EXPECT_EQ(rows_of(read(text)).size(), 200'000);
  EXPECT_THAT(refusal(text + "0,1,0,25,2\n"), StartsWith("s.csv:400003: the weight may"));
}

TEST(SynapseFile, StopsAtTheRowsThatAreLeft) {
  EXPECT_THAT(refusal_by([] { read("source,target,weight,delay\n0,0,1,1\n0,0,1,1\n0,0,1,1\n", 2); }),
              StartsWith("s.csv:4: this goes past the limit"));
}

TEST(SynapseFile, IsFoundBesideTheModel) {
  const auto folder = std::filesystem::path(testing::TempDir()) / fmt::format("myelin-model-{}", getpid());
  std::filesystem::create_directories(folder / "data");
  std::ofstream(folder / "model.toml")
      << example_with("list = [[99, 69, 1.5, 7], [0, 1, -2, 3.0]]", "file = 'data/s.csv'");
  const auto load = [&] { return load_model(folder / "model.toml"); };
  EXPECT_THAT(refusal_by(load), HasSubstr(R"(model.toml:42: cannot read the synapse file "data/s.csv")"));

  std::ofstream(folder / "data/s.csv") << "source,target,weight,delay\n99,69,1.5,7\n0,1,-2,3\n";
  const Projection projection = load().projections[1];
  EXPECT_THAT(rows_of(projection.list), ElementsAre(Row(0, 1, -2, 3), Row(99, 69, 1.5, 7)));
  EXPECT_EQ(projection.min_delay, 3);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace myelin
