#include "clients/cpp/order_reader.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <atomic>

namespace tallyrun::client {
namespace {

// Its first call breaks after two runs of cut 1. Later calls give that cut whole, with a run for each letter.
class BreakingNode : public v1::Order::Service {
 public:
  explicit BreakingNode(std::string later) : later_{std::move(later)} {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port_).RegisterService(this);
    server_ = builder.BuildAndStart();
  }
  ~BreakingNode() override { server_->Shutdown(); }

  // The letters of the cut, as a reader gets them.
  absl::StatusOr<std::string> read() const {
    OrderReader reader{Node::at({"127.0.0.1:" + std::to_string(port_)}).value()};
    std::string letters;
    while (reader.position().cut == 0) {
      const absl::StatusOr<v1::ReadOrderResponse> part = reader.next();
      if (!part.ok()) return part.status();
      for (const v1::Run& run : part->runs()) letters += run.hash().front();
    }
    return letters;
  }

 private:
  grpc::Status Read(grpc::ServerContext*, const v1::ReadOrderRequest*,
                    grpc::ServerWriter<v1::ReadOrderResponse>* writer) override {
    const bool is_first = !has_broken_.exchange(true);
    v1::ReadOrderResponse response;
    response.set_cut(1);
    for (const char letter : is_first ? "ab" : later_) {
      response.add_runs()->set_hash(std::string(32, letter));
      writer->Write(response);
      response.clear_runs();
    }
    response.set_digest(std::string(32, 'd'));
    if (!is_first) writer->Write(response);
    return {grpc::UNAVAILABLE, "the node stops"};
  }

  const std::string later_;
  std::atomic<bool> has_broken_ = false;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

TEST(OrderReader, GoesOnWithinACutAfterABrokenCall) {
  for (const std::string later : {"ab", "abc"}) EXPECT_EQ(BreakingNode{later}.read().value(), later);
}

TEST(OrderReader, DoesNotJoinThePartsOfTwoHistories) {
  for (const std::string later : {"xbc", "axc", "a", ""})
    EXPECT_TRUE(absl::IsFailedPrecondition(BreakingNode{later}.read().status())) << later;
}

}  // namespace
}  // namespace tallyrun::client
