// Members that run different releases.
#include "base/extensions.h"
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

const Version kPresent{}, kLater{{1, 300, 2}, kWireVersion + 1, 7};

class TwoReleases : public testing::Test {
 protected:
  void start(MemberId member, const Version& version) {
    nodes_[index_of(member)].emplace(Settings{.self = member, .version = version}, group_of(2, member),
                                     ++starts_, now_);
  }

  // Returns how many heartbeats carried a version.
  int run(Duration span, bool loses_versions = false) {
    int versions = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      for (const MemberId from : {kAnn, kBob}) {
        for (const Train& train : nodes_[index_of(from)]->poll(now_).trains) {
          const bool has_version = std::ranges::any_of(frames_in<ControlMessage>(train), [](const auto& it) {
            return decode_heartbeat(it.body).value_or(Heartbeat{}).version.has_value();
          });
          versions += has_version ? 1 : 0;
          for (std::size_t i = 0; i < train.count() && !(has_version && loses_versions); ++i)
            nodes_[index_of(train.to)]->on_datagram({from, train.datagram(i).view(), now_}, now_);
        }
      }
    }
    return versions;
  }

  MemberStatus seen_by(MemberId member) const {
    return nodes_[index_of(member)]->status(now_).members[1 - index_of(member)];
  }

 private:
  Instant now_ = kStart;
  std::uint64_t starts_ = 0;
  std::array<std::optional<Multicast>, 2> nodes_;
};

TEST_F(TwoReleases, SpeakTheHighestWireFormatOfBothThroughAnUpgradeAndARollback) {
  start(kAnn, kLater);
  EXPECT_FALSE(seen_by(kAnn).version);
  EXPECT_EQ(seen_by(kAnn).wire_version, kWireVersionMin);
  for (const Version& bobs : {kPresent, kLater, kPresent}) {
    start(kBob, bobs);
    EXPECT_GT(run(3s), 0);
    EXPECT_EQ(seen_by(kAnn).version, bobs);
    EXPECT_EQ(seen_by(kBob).version, kLater);
    for (const MemberId member : {kAnn, kBob}) EXPECT_EQ(seen_by(member).wire_version, bobs.wire);
    EXPECT_EQ(run(3s), 0);
  }
}

TEST_F(TwoReleases, ForgetAVersionAtARestartAndRepeatTheNewOneUntilItArrives) {
  for (const MemberId member : {kAnn, kBob}) start(member, kLater);
  run(3s);
  start(kBob, kPresent);
  run(3s, /*loses_versions=*/true);
  EXPECT_EQ(seen_by(kAnn).wire_version, kWireVersionMin);
  run(3s);
  EXPECT_EQ(seen_by(kAnn).version, kPresent);
  EXPECT_EQ(seen_by(kBob).version, kLater);
}

TEST(Version, WaitsWhileANoteLeavesNoRoomForIt) {
  TestNode ann{2};
  std::uint64_t serial = 1000;
  for (const std::size_t note_bytes : {1000, 100}) {
    ann.node.write_notes_with([=](MemberId) { return Bytes(note_bytes); });
    ann.hear(kBob,
             {ControlMessage{.body = encode(Heartbeat{
                                 .serial = ++serial, .report = ann.reports[1], .wants_version = true})}});
    ann.run(600ms);
    const Heartbeat last = decode_heartbeat(ann.sent_to<ControlMessage>(kBob).back().body).value();
    EXPECT_EQ(last.note.size(), note_bytes);
    EXPECT_EQ(last.version.has_value(), note_bytes == 100);
  }
}

TEST(LaterRelease, MaySendAFrameThatIsUnknownHere) {
  TestNode ann{3};
  Bytes datagram{32, 3, 0xff, 0xff, 0xff};
  Writer{datagram}.bytes(datagram_of({Request{kCarol, {0, 10}}}));
  ann.node.on_datagram({kBob, datagram, ann.now}, ann.now);
  ann.run(1ms);
  EXPECT_EQ(ann.sent_to<Lack>(kBob).size(), 1);
  EXPECT_EQ(ann.status_of(kBob).malformed_datagrams, 0);
}

TEST(LaterRelease, MayExtendItsHeartbeats) {
  const auto with_extension = [](std::uint64_t tag) {
    Bytes bytes = encode(Heartbeat{.version = kLater});
    bytes.pop_back();
    Writer out{bytes};
    write_extension(out, tag, [](Writer& value) { value.bytes(Bytes(200)); });
    end_extensions(out);
    out.bytes(as_bytes("note"));
    return bytes;
  };
  const Bytes bytes = with_extension(1000);
  const Heartbeat heard = decode_heartbeat(bytes).value();
  EXPECT_EQ(heard.version, kLater);
  EXPECT_EQ(as_text(heard.note), "note");
  EXPECT_FALSE(decode_heartbeat(with_extension(1))) << "a tag is repeated";
  EXPECT_FALSE(decode_heartbeat(ByteView{bytes}.first(bytes.size() - 100)));
}

}  // namespace
}  // namespace tallyrun::multicast
