#include "rpc/convert.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using Submission = Nodes;

std::map<std::uint64_t, v1::Outcome> submit_stream(const client::Node& node,
                                                   const std::vector<v1::SubmitRequest>& requests) {
  grpc::ClientContext context;
  const auto stream = v1::Submission::Stub{node.channel()}.SubmitStream(&context);
  for (const v1::SubmitRequest& request : requests) EXPECT_TRUE(stream->Write(request));
  stream->WritesDone();
  std::map<std::uint64_t, v1::Outcome> outcomes;
  for (v1::SubmitResponse response; stream->Read(&response);) {
    for (const v1::Outcome& outcome : response.outcomes()) {
      EXPECT_TRUE(outcomes.emplace(outcome.producer_sequence(), outcome).second);
    }
  }
  EXPECT_TRUE(stream->Finish().ok());
  return outcomes;
}

TEST_F(Submission, AnswersARetryWithTheFirstReceiptAlsoAfterAKill) {
  start_network(3);
  const v1::SubmitRequest request = signed_request(0, 7, "once");
  const std::string first = must(submit(0, request)).SerializeAsString();
  EXPECT_EQ(must(submit(0, request)).SerializeAsString(), first);

  kill(0);
  start(0);
  absl::StatusOr<v1::Receipt> again;
  ASSERT_TRUE(eventually([&] { return !absl::IsUnavailable((again = submit(0, request)).status()); }));
  EXPECT_EQ(must(again).SerializeAsString(), first);
  EXPECT_EQ(must(client(0).describe(ledger::ProducerId{request.batch().producer()})).producer_sequence_last(),
            7);
}

TEST_F(Submission, RefusesBadBatchesOneByOneAndGoesOn) {
  start_network(2);
  ASSERT_TRUE(submit(0, signed_request(0, 1, "first")).ok());
  std::vector requests{signed_request(0, 1, "not the first"),
                       signed_request(0, 2, "altered"),
                       signed_request(0, 3, "unsigned"),
                       signed_request(0, 4, "stranger"),
                       signed_request(0, 5, ""),
                       signed_request(0, 6, std::string((16 << 20) + 1, 'x')),
                       signed_request(0, 7, "good")};
  requests[1].mutable_batch()->set_payload("Altered");
  requests[2].mutable_batch()->clear_signature();
  requests[3].mutable_batch()->set_producer(99);

  auto outcomes = submit_stream(client(0), requests);
  std::vector<std::string> reasons;
  for (const auto& [sequence, outcome] : outcomes) reasons.push_back(outcome.refusal().reason());
  EXPECT_THAT(reasons, testing::ElementsAre("conflict", "bad_signature", "bad_signature", "unknown_producer",
                                            "bad_size", "bad_size", ""));
  EXPECT_EQ(outcomes[7].receipt().sequence(), 2);
}

TEST_F(Submission, RefusesAboveTheRateWithAHintAndSavesOnlyTheRest) {
  start_network(2, [](node::Config& config) { config.stream_rate_max = Rate::megabytes(0.1); });
  std::vector<v1::SubmitRequest> requests;
  for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
    requests.push_back(signed_request(0, sequence, std::string(50'000, 'x')));
    requests.back().set_admission_timeout_ms(200);
  }
  const auto outcomes = submit_stream(client(0), requests);
  ASSERT_EQ(outcomes.size(), requests.size());
  std::uint64_t saved = 0;
  for (const auto& [sequence, outcome] : outcomes) {
    saved += outcome.has_receipt();
    if (outcome.has_receipt()) continue;
    EXPECT_EQ(outcome.refusal().code(), grpc::RESOURCE_EXHAUSTED);
    EXPECT_GT(outcome.refusal().retry_after_ms(), 0);
  }
  EXPECT_LT(saved, requests.size());
  EXPECT_EQ(must(producer(0)->save("after the rush")).sequence, saved + 1);
}

TEST_F(Submission, PutsASingleRefusalsReasonInTheTrailer) {
  start_network(1);
  grpc::ClientContext context;
  v1::Receipt receipt;
  const grpc::Status status =
      v1::Submission::Stub{client(0).channel()}.Submit(&context, signed_request(0, 1, ""), &receipt);
  EXPECT_EQ(status.error_code(), grpc::INVALID_ARGUMENT);
  ASSERT_EQ(context.GetServerTrailingMetadata().count("reason"), 1);
  EXPECT_EQ(context.GetServerTrailingMetadata().find("reason")->second, "bad_size");
}

TEST_F(Submission, AwaitsAMajorityAndThenThePausedMember) {
  start_network(3);
  process(2).signal(SIGSTOP);
  ledger::Receipt receipt = must(producer(0)->save("spread me"));
  EXPECT_EQ(client(0).await(receipt, v1::LEVEL_HELD_BY_MAJORITY), absl::OkStatus());
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      must(client::Node::at({member(0).config.api_listen}, 1s)).await(receipt, v1::LEVEL_DELIVERED_TO_ALL)));

  process(2).signal(SIGCONT);
  EXPECT_EQ(client(0).await(receipt, v1::LEVEL_DELIVERED_TO_ALL), absl::OkStatus());
  EXPECT_EQ(must(client(2).fetch(receipt.origin, receipt.sequence)).batches(0).payload(), "spread me");

  receipt.sequence += 1;
  EXPECT_TRUE(absl::IsNotFound(client(0).await(receipt, v1::LEVEL_SAVED)));
}

}  // namespace
}  // namespace tallyrun::tests
