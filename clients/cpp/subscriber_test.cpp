#include "clients/cpp/subscriber.h"

#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>

#include <atomic>

#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

TEST(Subscriber, StandsAtItsGivenCursorUntilTheNodeAnswers) {
  const ledger::Cursor given{{{member_at(0), ledger::Position{3}}}};
  v1::SubscribeRequest request;
  *request.mutable_cursor() = rpc::to_message(given);
  Subscriber subscriber{Node::at({"unix:/nonexistent"}, 1s).value(), request};
  subscriber.cancel();
  EXPECT_TRUE(absl::IsCancelled(subscriber.next().status()));
  EXPECT_EQ(subscriber.cursor(), given);
}

// Gives a batch of each stream in turn, for ever, and always advises three shares.
class EndlessNode : public v1::Delivery::Service {
 public:
  static constexpr std::uint32_t kStreams = 5;

  EndlessNode() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_).RegisterService(this);
    server_ = builder.BuildAndStart();
  }
  ~EndlessNode() override { server_->Shutdown(); }

  Node node() const { return Node::at({"127.0.0.1:" + std::to_string(port_)}).value(); }

  std::atomic<int> single_calls = 0, shares = 0;
  std::atomic<bool> refuses_a_share = false;

 private:
  grpc::Status Subscribe(grpc::ServerContext*, const v1::SubscribeRequest* request,
                         grpc::ServerWriter<v1::SubscribeResponse>* writer) override {
    const std::uint32_t count = std::max(request->share_count(), 1U);
    ++(count > 1 ? shares : single_calls);
    const ledger::Cursor start = rpc::from_message(request->cursor()).value();
    v1::SubscribeResponse response;
    *response.mutable_start() = request->cursor();
    for (std::uint64_t round = 0; writer->Write(response); ++round) {
      if (request->share() == 1 && refuses_a_share) return {grpc::UNAVAILABLE, "too many subscriptions"};
      response.Clear();
      response.set_share_count(count > 1 ? 0 : 3);
      for (std::uint32_t origin = request->share(); origin < kStreams; origin += count) {
        v1::Run& run = *response.add_runs();
        run.set_origin(origin);
        run.set_first_sequence(start.of(member_at(origin)).next + round);
        run.set_hash(std::string(32, 'h'));
        run.add_batches()->set_payload(std::string(10'000, 'p'));
      }
    }
    return grpc::Status::OK;
  }

  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

class AFastSubscriber : public testing::Test {
 protected:
  void read_more_of_each_stream() {
    const std::uint64_t goal = std::ranges::max(read_) + 200;
    while (std::ranges::min(read_) < goal) {
      const v1::SubscribeResponse response = subscriber_.next().value();
      for (const v1::Run& run : response.runs()) ASSERT_EQ(run.first_sequence(), ++read_.at(run.origin()));
      for (std::uint32_t origin = 0; origin < read_.size(); ++origin)
        ASSERT_EQ(subscriber_.cursor().of(member_at(origin)).next, read_[origin] + 1);
    }
  }

  EndlessNode node_;
  Subscriber subscriber_{node_.node(), {}};
  std::array<std::uint64_t, EndlessNode::kStreams> read_{};
};

TEST_F(AFastSubscriber, ReadsEachStreamOnceInTheSharesThatItsNodeAdvises) {
  read_more_of_each_stream();
  EXPECT_EQ(node_.shares, 3);
  subscriber_.cancel();
  EXPECT_TRUE(absl::IsCancelled(subscriber_.next().status()));
}

TEST_F(AFastSubscriber, GoesBackToOneCallIfAShareEnds) {
  read_more_of_each_stream();
  node_.refuses_a_share = true;
  while (node_.single_calls < 2 && !HasFailure()) read_more_of_each_stream();
  read_more_of_each_stream();
}

}  // namespace
}  // namespace tallyrun::client
