// Makes one member hostile. Its engine stays honest, and the saboteur rewrites what that engine sends.
#pragma once

#include "multicast/wire/frames.h"
#include "sim/fault/chronicle.h"
#include "sim/fault/network.h"

namespace tallyrun::sim::fault {

struct World;

enum class Vice { kAlters, kWithholds, kReplays, kFloods, kBoasts, kBabbles, kSignsTwoHistories };
inline constexpr std::size_t kViceCount = 7;
std::string_view name_of(Vice vice);

class Saboteur {
 public:
  explicit Saboteur(World& world);

  // `zeal` is the part of its chances that it takes. Above 1, it makes itself more of them.
  void corrupt(MemberId member, Vice vice, double zeal);
  void reform() { vice_.reset(); }
  // The one member that was ever hostile.
  std::optional<MemberId> member() const { return member_; }
  bool controls(MemberId member) const { return vice_ && member == member_; }

  // Whether it has sent the victim this signature in a recording, so lately that it may be arriving now.
  bool has_just_replayed(const ledger::Signature& signature, MemberId victim) const;

  // False if nothing is left to send.
  bool tamper(Datagram& datagram);

 private:
  void rewrite(MemberId to, const multicast::Frame& frame, Writer& out);
  void rewrite_chunk(MemberId to, multicast::Chunk chunk, Writer& out);
  void boast(multicast::ControlMessage message, Writer& out);
  void forge(Offset offset, MutableByteView bytes);
  const Entry& twin_of(const Entry& entry);

  void harass(std::uint64_t spell);
  Bytes invent();
  multicast::Frame invent_frame(ByteView filling);
  bool tempted() { return dice_.chance(zeal_); }

  World& world_;
  Dice dice_;
  std::optional<MemberId> member_;
  std::optional<Vice> vice_;
  double zeal_ = 0;

  std::uint64_t spell_ = 0;

  std::vector<Slice> recorded_;
  struct Replay {
    Moment at;
    MemberId victim;
    Slice bytes;
  };
  std::vector<Replay> replays_;
  // Members with odd numbers get another history from this height on.
  std::uint64_t fork_height_ = 0;
  std::map<const Entry*, const Entry*> twins_;
};

}  // namespace tallyrun::sim::fault
