#include <future>

#include "clients/cpp/certificates.h"
#include "clients/cpp/cut_reader.h"
#include "rpc/convert.h"
#include "tests/api/fixture.h"
#include "tests/api/raw_connection.h"

namespace tallyrun::tests {
namespace {

// The runs, by origin and first sequence.
using Order = std::vector<std::pair<std::uint32_t, ledger::Sequence>>;

void read(client::CutReader& reader, Order& order, std::size_t responses = SIZE_MAX) {
  for (; responses > 0; --responses) {
    const v1::ReadCutResponse response = must(reader.next());
    if (response.runs().empty()) return;
    for (const v1::Run& run : response.runs()) order.emplace_back(run.origin(), run.first_sequence());
  }
}

class Cuts : public Nodes {
 protected:
  client::Node patient(std::size_t index) const {
    return must(client::Node::at({member(index).config.api_listen}, 2min));
  }
  ledger::Roster roster() const { return must(ledger::read_roster_file(directory() / "roster.toml")); }
};

TEST_F(Cuts, EachOfManyWaitersGetsTheProofOfItsOwnBatch) {
  start_network(4);
  const auto sender = producer(2);
  const client::Node node = patient(2);
  std::vector<std::future<v1::CertifiedReceipt>> answers(40);
  for (std::size_t index = 0; index < answers.size(); ++index) {
    answers[index] = std::async(std::launch::async, [&, index] {
      return must(node.certify(must(sender->save(std::to_string(index)))));
    });
  }
  for (std::size_t index = 0; index < answers.size(); ++index)
    EXPECT_EQ(must(client::verify(answers[index].get(), roster(), std::to_string(index))), 1);
}

TEST_F(Cuts, NoFalseReceiptIsCertified) {
  start_network(1);
  const ledger::Receipt receipt = must(producer(0)->save("true"));
  ledger::Receipt other_digest = receipt, other_incarnation = receipt, later = receipt;
  other_digest.digest[0] ^= 1;
  ++other_incarnation.incarnation;
  ++later.sequence;
  for (const ledger::Receipt& it : {other_digest, other_incarnation, later})
    EXPECT_EQ(patient(0).certify(it).status().code(), absl::StatusCode::kNotFound);
  EXPECT_EQ(must(rpc::from_message(must(patient(0).certify(receipt)).receipt())), receipt);
}

TEST_F(Cuts, ProofsThatFillTheOutboxCostNoOtherWaiterItsAnswer) {
  constexpr std::size_t kOutboxBytes = 4 << 20;
  start_network(1);
  const auto sender = producer(0);
  const client::Node node = patient(0);
  v1::AwaitResponse large;
  // Batches that pile up make a large block, and so a large proof.
  ASSERT_TRUE(eventually([&] {
    std::vector<ledger::Receipt> receipts;
    process(0).signal(SIGSTOP);
    for (int count = 0; count < 1000; ++count)
      sender->submit("x", [&](const auto& it) { receipts.push_back(it.value()); });
    process(0).signal(SIGCONT);
    sender->flush();
    *large.mutable_certified() = must(node.certify(receipts.at(500)));
    return large.ByteSizeLong() > kOutboxBytes / 1000;
  }));

  v1::AwaitRequest request;
  *request.mutable_receipt() = large.certified().receipt();
  request.set_level(v1::LEVEL_COMMITTED);
  const v1::AwaitRequest plain = request;
  request.set_certify(true);
  const RawConnection stalled{member(0).config.api_listen, /*window=*/0};
  for (std::uint32_t stream = 1; stream / 2 * large.ByteSizeLong() < kOutboxBytes; stream += 2) {
    stalled.send(Frame::call("/tallyrun.v1.Submission/Await", stream).bytes() +
                 Frame::only_request(request.SerializeAsString(), stream).bytes());
    ASSERT_TRUE(stalled.next_frame_of(stream));
    grpc::ClientContext context;
    v1::AwaitResponse response;
    ASSERT_EQ(rpc::from_grpc(v1::Submission::Stub{node.channel()}.Await(&context, plain, &response)),
              absl::OkStatus());
  }
}

TEST_F(Cuts, AReadingGoesOnAfterAKillOrAtAnotherMember) {
  start_network(3);
  for (const std::size_t origin : {0, 1, 2}) {
    const auto sender = producer(origin);
    for (int count = 0; count < 30; ++count) must(sender->save(std::string(400'000, 'x')));
  }
  v1::Certificate cut;
  ASSERT_TRUE(eventually([&] {
    cut = must(patient(0).cut());
    return std::ranges::count(cut.tips(), 31, [](const auto& it) { return it.tip().next_sequence(); }) == 3;
  }));
  EXPECT_EQ(must(client::verify(cut, roster())), 1);
  Order expected, killed;
  client::CutReader whole{patient(0), cut, {}, "seed"}, broken{patient(1), cut, {}, "seed"};
  read(whole, expected);
  EXPECT_EQ(expected.size(), 90);
  EXPECT_EQ(whole.cursor(), must(client::cursor_after(cut)));

  read(broken, killed, 1);
  Order moved = killed;
  client::CutReader elsewhere{patient(2), broken.request()};
  read(elsewhere, moved);
  EXPECT_EQ(moved, expected);

  kill(1);
  start(1);
  read(broken, killed);
  EXPECT_EQ(killed, expected);
  EXPECT_TRUE(must(patient(1).holds(cut)).held());
}

}  // namespace
}  // namespace tallyrun::tests
