// Makes members hostile. Their engines stay honest: the saboteur rewrites what those send, and adds to it.
#pragma once

#include "sim/fault/adversary/false_voter.h"
#include "sim/fault/adversary/forger.h"
#include "sim/fault/adversary/liar.h"
#include "sim/fault/network.h"

namespace tallyrun::sim::fault {

enum class Vice {
  // Any network must bear one member with these.
  kAlters,
  kWithholds,
  kReplays,
  kFloods,
  kBoasts,
  kBabbles,
  kSignsTwoHistories,
  // These are for fewer than a third of the members. They make a member a liar, who is promised nothing.
  kLies,              // in any field of what its engine sends
  kInvents,           // frames and messages of any kind
  kForgesBlocks,      // and does not own up to it
  kForgesSignatures,  // of its own blocks: false ones, and second true ones
  kKeepsBlocksBack,
  kNeverSettles,  // it claims a start for ever
  kDredgesUp,     // what a member once signed, to make it doubt its disk
  kForgesFloors,
  kForgesRosters,
  kIgnoresRevocation,  // its blocks name the roster before, and have the revoked producer's batches
  kVouches,            // that it has whatever it is asked about
  kRepairsUnasked,
  kHoards,           // sends a block that never ends
  kUsesRetiredKeys,  // its own and others', for another history that it serves and shows
};
inline constexpr std::size_t kPettyViceCount = 7, kViceCount = 21;
constexpr bool makes_a_liar(Vice vice) { return vice >= Vice::kLies; }
std::string_view name_of(Vice vice);

constexpr Vice vice_for(const custody::Subject& subject) {
  return subject.kind == custody::Subject::Kind::kRoster ? Vice::kForgesRosters : Vice::kForgesFloors;
}

class Saboteur {
 public:
  explicit Saboteur(World& world);

  // Adds to the member's vices. `zeal` is the part of its chances that it takes. Above 1, it makes itself
  // more.
  void corrupt(MemberId member, Vice vice, double zeal);
  // Ends that one alone.
  void end(MemberId member, Vice vice) { vices_.at(member).erase(vice); }
  // Ends everybody's.
  void reform();

  // All that were ever hostile.
  const std::set<MemberId>& members() const { return members_; }
  bool is_hostile(MemberId member) const { return members_.contains(member); }
  bool has_signed_two_histories(MemberId member) const { return forkers_.contains(member); }
  bool controls(MemberId member) const { return vices_.contains(member); }
  // Zero if the member does not have that vice.
  double zeal(MemberId member, Vice vice) const;
  // Whether it has sent the victim this signature in a recording, so lately that it may be arriving now.
  bool has_just_replayed(const ledger::Signature& signature, MemberId victim) const;

  // False if nothing is left to send.
  bool tamper(Datagram& datagram);
  void overhear(const Datagram& datagram);

 private:
  bool forges_history(MemberId origin) const;
  bool tempted(MemberId member, Vice vice) { return dice_.chance(zeal(member, vice)); }

  // saboteur.cpp: what the engine sends.

  void rewrite(MemberId from, MemberId to, multicast::Frame frame, Writer& out);
  bool rewrite_chunk(MemberId from, MemberId to, multicast::Chunk& chunk, Bytes& bytes);
  bool rewrite_contents(MemberId from, MemberId to, Contents& contents);
  bool rewrite_message(MemberId from, MemberId to, custody::Message& message);

  // saboteur_documents.cpp: the evidence that it shows.

  void announce_forgeries(MemberId from, MemberId to, custody::Note& note);
  void show_evidence(MemberId from, MemberId to, custody::ChainReply& reply);
  void show_retired_seal(MemberId from, MemberId to, custody::ChainReply& reply);
  void boast_of_keeping(MemberId from, MemberId to, custody::Keeping& keeping);
  void answer(MemberId from, MemberId to, const custody::Message& message);
  void disown(MemberId from, MemberId to, const custody::BranchQuery& query);
  void serve_forgery(MemberId from, MemberId to, const custody::FragmentRequest& request);
  void tell(MemberId from, MemberId to, custody::Message message);

  // saboteur_unasked.cpp: what the engine never made.

  void harass(MemberId member, Vice vice, std::uint64_t spell);
  Bytes invent(MemberId member, MemberId victim, Vice vice);
  Bytes babble();
  multicast::Frame false_frame(ByteView filling);
  struct Hoard {
    MemberId member, victim;
    std::uint64_t spell = 0;
    Offset begin = 0;                // of the block
    std::size_t head = 0, tail = 0;  // how much of it was sent, and of what follows it
  };
  void hoard(Hoard hoard);
  void send(MemberId from, MemberId to, Bytes bytes);

  World& world_;
  Dice dice_;
  Mutator mutator_;
  Forger forger_;
  Liar liar_;
  FalseVoter false_voter_{world_, Dice{~Dice{dice_}.next()}};
  std::set<MemberId> members_, forkers_;
  std::map<MemberId, std::map<Vice, double>> vices_;  // with their zeal
  std::uint64_t spell_ = 0;                           // counts the reforms

  std::vector<Datagram> recorded_;
  struct Replay {
    Moment at;
    MemberId victim;
    Slice bytes;
  };
  std::vector<Replay> replays_;
};

}  // namespace tallyrun::sim::fault
