#include "clients/cpp/envelope.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "absl/strings/escaping.h"

namespace tallyrun::client {
namespace {

using Records = std::vector<std::string>;

std::string pack(const Records& records, Compression compression) {
  EnvelopeBuilder builder;
  for (const std::string& record : records) builder.add(record);
  return builder.pack(compression);
}

Records unpack(const std::string& payload) {
  Records records;
  for (const Slice& record : unpack_records(payload).value_or(std::vector<Slice>{}))
    records.emplace_back(as_text(record.view()));
  return records;
}

TEST(Envelope, AgreesWithTheSharedVectors) {
  const std::map<std::string, absl::StatusCode> codes{{"plain", absl::StatusCode::kNotFound},
                                                      {"unsupported", absl::StatusCode::kUnimplemented},
                                                      {"malformed", absl::StatusCode::kInvalidArgument}};
  std::ifstream file{"tests/vectors/envelopes.jsonl"};
  ASSERT_TRUE(file);
  for (std::string line; std::getline(file, line);) {
    const auto vector = nlohmann::json::parse(line);
    SCOPED_TRACE(vector["name"].get<std::string>());
    const std::string payload = absl::HexStringToBytes(vector["payload"].get<std::string>());
    if (vector.contains("error")) {
      EXPECT_EQ(unpack_records(payload).status().code(), codes.at(vector["error"]));
      continue;
    }
    Records records;
    for (int time = 0; time < vector["times"]; ++time) {
      for (const std::string hex : vector["records"]) records.push_back(absl::HexStringToBytes(hex));
    }
    EXPECT_TRUE(unpack(payload) == records);
    const bool is_compressed = payload[5] != 0;
    EXPECT_TRUE(is_compressed || pack(records, Compression::kNone) == payload);
  }
}

TEST(Envelope, IsCompressedOnlyIfThatShrinksIt) {
  const Records alike(100, "pay 5 to lima"), tiny{"5"};
  EXPECT_LT(pack(alike, Compression::kZstd).size(), 100);
  EXPECT_EQ(unpack(pack(alike, Compression::kZstd)), alike);
  EXPECT_EQ(pack(tiny, Compression::kZstd), pack(tiny, Compression::kNone));
}

TEST(Envelope, OfTextIsUnpackedAtEverySize) {
  Records records;
  for (const std::size_t count : {3, 30, 300, 20'000}) {
    for (std::size_t number = records.size(); number < count; ++number)
      records.push_back("pay " + std::to_string(number % 97) + " to account " +
                        std::to_string(number * number));
    EXPECT_TRUE(unpack(pack(records, Compression::kZstd)) == records) << count;
  }
}

TEST(Envelope, WithTheLargestRecordIsTheLargestBatch) {
  const Records largest{std::string(kRecordBytesMax, 'x')};
  EXPECT_EQ(pack(largest, Compression::kNone).size(), 16 << 20);
  EXPECT_TRUE(unpack(pack(largest, Compression::kZstd)) == largest);
  EXPECT_FALSE(EnvelopeBuilder{}.has_room(largest[0] + 'x', SIZE_MAX));
}

}  // namespace
}  // namespace tallyrun::client
