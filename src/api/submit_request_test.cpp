#include "api/submit_request.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {
namespace {

v1::SubmitRequest any_request(Random& random) {
  v1::SubmitRequest request;
  request.set_admission_timeout_ms(random.below(2) * random.next());
  request.mutable_batch()->set_producer(random.below(2) * random.next());
  request.mutable_batch()->set_producer_sequence(random.next() >> random.below(64));
  request.mutable_batch()->set_signature(std::string(63 + random.below(3), static_cast<char>(random.next())));
  request.mutable_batch()->set_payload(std::string(random.below(300), static_cast<char>(random.next())));
  request.set_sender(request.batch().producer_sequence() * 3);
  return request;
}

TEST(SubmitRequest, AgreesWithTheGeneratedCodeAlsoWhenFieldsRepeatOrAreSpoiled) {
  Random random{1};
  for (int round = 0; round < 5000; ++round) {
    std::string bytes;
    for (std::uint64_t count = 1 + random.below(3); count > 0; --count)
      any_request(random).AppendToString(&bytes);
    const bool spoiled = round % 2 == 1;
    if (spoiled)
      bytes[random.below(std::min<std::size_t>(bytes.size(), 30))] = static_cast<char>(random.next());

    const absl::StatusOr<SubmitRequest> parsed = parse_submit_request(Slice::adopt(bytes));
    if (spoiled && !parsed.ok()) continue;
    v1::SubmitRequest expected;
    ASSERT_TRUE(parsed.ok() && expected.ParseFromString(bytes)) << round;
    EXPECT_EQ(parsed->admission_timeout, std::chrono::milliseconds{expected.admission_timeout_ms()});
    EXPECT_EQ(static_cast<std::uint32_t>(parsed->batch.producer), expected.batch().producer());
    EXPECT_EQ(parsed->batch.producer_sequence, expected.batch().producer_sequence());
    EXPECT_EQ(parsed->sender, Sender{expected.sender()});
    EXPECT_EQ(parsed->has_signature, as_text(parsed->batch.signature) == expected.batch().signature());
    EXPECT_EQ(as_text(parsed->batch.payload.view()), expected.batch().payload());
  }
}

TEST(SubmitRequest, RefusesASizeOfSixBytesAsTheGeneratedCodeDoes) {
  EXPECT_TRUE(parse_submit_request(Slice::adopt(std::string{"\x32\x80\x80\x80\x80\0", 6})).ok());
  EXPECT_FALSE(parse_submit_request(Slice::adopt(std::string{"\x32\x80\x80\x80\x80\x80\0", 7})).ok());
}

TEST(SubmitRequest, KeepsItsBytesAliveOnlyIfThePayloadIsNearlyAllOfThem) {
  const auto keeps = [](const std::vector<std::size_t>& payload_sizes) {
    const auto bytes = std::make_shared<std::string>();
    for (const std::size_t size : payload_sizes) {
      v1::SubmitRequest request;
      request.mutable_batch()->set_payload(std::string(size, 'x'));
      request.AppendToString(bytes.get());
    }
    const absl::StatusOr<SubmitRequest> parsed = parse_submit_request({bytes, as_bytes(*bytes)});
    return bytes.use_count() > 1;
  };
  EXPECT_TRUE(keeps({100'000}));
  EXPECT_FALSE(keeps({100'000, 1}));
}

}  // namespace
}  // namespace tallyrun::api
