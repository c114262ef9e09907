// An origin that signs two histories can make an honest holder's verified bytes look false.
#include "engine/test_hostile_origin.h"

namespace tallyrun::engine {
namespace {

class Framing : public HostileOrigin {
 protected:
  // m0 holds one history. m1 gets the front of another, and fetches the rest of that block from m0. Then it
  // gets all of the other, which is longer, so that m0 has no seal to show for its end.
  void frame_the_holder() {
    begin(1h);
    network.run(3s);
    network.isolate({0, 1, 4});
    const History shorter = extend({}, {std::string(500, 'a')});
    const History longer = extend({}, {std::string(500, 'b'), "more"});
    const ByteView block = longer.blocks.front().bytes.view();
    Bytes datagram;
    Writer writer{datagram};
    write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, kLiar, 0, block.first(400)});
    write_frame(writer, multicast::Sent{kLiar, {400, block.size()}});
    hand({0}, shorter);
    network[1].on_datagram({kLiar, datagram, network.now}, network.now);
    ASSERT_TRUE(network.run_until([&] { return network.status(1).counters.blocks_rejected > 0; }));
    hand({1}, longer);
    ASSERT_EQ(stream_at(1).next_sequence, 3);
    ASSERT_GT(holder().false_chunks, 0);
  }
  multicast::MemberStatus holder() { return network[1].status(network.now).multicast.members.at(0); }
};

TEST_F(Framing, DoesNotMakeTheHolderSuspect) {
  ASSERT_NO_FATAL_FAILURE(frame_the_holder());
  network.run(30s);
  EXPECT_EQ(holder().altered_chunks, 0);
}

TEST_F(Framing, DoesNotMakeAHolderSuspectThatCannotAnswer) {
  ASSERT_NO_FATAL_FAILURE(frame_the_holder());
  network.isolate({0});
  network.run(30s);
  network.heal();
  expect_fork_reported();
  EXPECT_EQ(holder().altered_chunks, 0);
}

TEST_F(Framing, DoesNotMakeAHolderSuspectThatLosesItsDiskAndFetchesTheOtherHistory) {
  ASSERT_NO_FATAL_FAILURE(frame_the_holder());
  network.wipe(0);
  network.heal();
  network.start(0);
  network.tell(4, 0, {.pulse = {incarnation}, .settled = true});
  network.run(2s);
  ASSERT_EQ(stream_at(0).next_sequence, 3);
  network.run(30s);
  EXPECT_EQ(holder().altered_chunks, 0);
}

}  // namespace
}  // namespace tallyrun::engine
