#include "multicast/parity.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kDatagramBytes = 100;

Bytes receive(ParityDecoder& decoder, ByteView datagram) {
  Reader in{datagram};
  return decoder.add(std::get<Cover>(read_frame(in).value()), datagram.subspan(kCoverBytes));
}

TEST(Parity, RestoresAnyOneDatagramEvenIfItOvertakesTheOthers) {
  Random random{1};
  Bytes train(4 * (kDatagramBytes - kCoverBytes));
  for (std::uint8_t& byte : train) byte = static_cast<std::uint8_t>(random.next());
  ParityEncoder encoder;
  ParityDecoder decoder;
  for (std::size_t lost = 0; lost < 4; ++lost) {
    const Slice covered = encoder.cover(train, kDatagramBytes);
    const auto datagram = [&](std::size_t i) {
      return covered.view().subspan(i * kDatagramBytes, kDatagramBytes);
    };
    Bytes restored = receive(decoder, encoder.close().view());
    for (std::size_t i = 0; i < 4; ++i) {
      if (i == lost) continue;
      EXPECT_TRUE(restored.empty());
      restored = receive(decoder, datagram(i));
    }
    EXPECT_EQ(as_text(restored), as_text(datagram(lost).subspan(kCoverBytes)));
  }
}

}  // namespace
}  // namespace tallyrun::multicast
