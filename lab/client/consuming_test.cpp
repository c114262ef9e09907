#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

#include <future>

#include "lab/client/conversations.h"
#include "lab/load/loop.h"
#include "tallyrun/v1/delivery.grpc.pb.h"

namespace tallyrun::lab {
namespace {

// Gives three blocks of one batch each, and then says that the last two are of another history.
class RetractingNode final : public v1::Delivery::Service {
 public:
  grpc::Status Subscribe(grpc::ServerContext*, const v1::SubscribeRequest* request,
                         grpc::ServerWriter<v1::SubscribeResponse>* writer) override {
    const auto& positions = request->cursor().positions();
    v1::SubscribeResponse response;
    for (std::uint64_t sequence = 1; positions.empty() && sequence <= 3; ++sequence) {
      v1::Run& run = *response.add_runs();
      run.set_first_sequence(sequence);
      run.set_hash(std::to_string(sequence));
      run.add_batches();
    }
    if (positions.empty() || positions[0].hash() != "1") {
      response.add_faults()->set_kind(v1::StreamFault::KIND_OTHER_HISTORY);
    } else {
      std::call_once(once_, [&] { resumed_at.set_value(positions[0].next_sequence()); });
    }
    writer->Write(response);
    return {grpc::StatusCode::UNAVAILABLE, ""};
  }

  std::promise<std::uint64_t> resumed_at;

 private:
  std::once_flag once_;
};

TEST(Consuming, TentativelyTakesBackBlocksUntilTheNodeAgrees) {
  RetractingNode node;
  int port = 0;
  const auto server = grpc::ServerBuilder{}
                          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                          .RegisterService(&node)
                          .BuildAndStart();
  SiteHistory history;
  Subscriber subscriber{1, 1, history, ReadMode::kTentative};
  std::future<std::uint64_t> resumed_at = node.resumed_at.get_future();
  {
    Loop loop{Clock{}, 1ms};
    loop.add({open_tcp_socket(), *resolve("127.0.0.1:" + std::to_string(port)), consuming(subscriber, {1s})});
    loop.start();
    ASSERT_EQ(resumed_at.wait_for(60s), std::future_status::ready);
  }
  EXPECT_EQ(resumed_at.get(), 2);
  EXPECT_THAT(history.retractions,
              testing::ElementsAre(testing::FieldsAre(3, 0, 3), testing::FieldsAre(3, 0, 2)));
  EXPECT_TRUE(subscriber.complaints().empty());
}

}  // namespace
}  // namespace tallyrun::lab
