#include "lab/member/voter.h"

#include "custody/talking/message.h"

namespace tallyrun::lab::member {
namespace {

constexpr std::size_t kFrameBytesMax = 1000;
constexpr std::size_t kAnsweredMax = 64;  // streams, which fit one message

quorum::MacKey key_with_node(const ledger::Roster& roster, const ledger::SigningKey& own) {
  const ledger::PublicKey& nodes = roster.members[index_of(kNode)].keys.front();
  return quorum::mac_key(own.pair_secret(nodes, roster.network).value(),
                         quorum::Configuration::of(roster).digest());
}

}  // namespace

Voter::Voter(const ledger::Roster& roster, std::span<const std::unique_ptr<Stream>> streams, MemberId self)
    : streams_{streams},
      network_{roster.network},
      own_key_{streams[index_of(self)]->keys().member},
      key_{key_with_node(roster, own_key_)},
      writer_{self},
      voted_(streams.size()) {}

std::vector<Bytes> Voter::on_message(ByteView bytes) {
  const absl::StatusOr<custody::Message> message = custody::parse_message(bytes);
  if (!message.ok()) return {};
  if (const auto* request = std::get_if<quorum::Attest>(&*message))
    return {custody::encode(quorum::Attested{request->round, kIncarnation})};
  if (const auto* query = std::get_if<quorum::AttestationQuery>(&*message)) {
    const auto count = static_cast<std::uint32_t>(query->held.size());
    return {custody::encode(quorum::AttestationReply{query->round, kIncarnation, count})};
  }
  const auto* question = std::get_if<quorum::Question>(&*message);
  if (question == nullptr) return {};
  const std::size_t count = std::min(streams_.size() - index_of(question->first), kAnsweredMax);
  const std::size_t hashes = question->wants_hashes ? count : 0;
  quorum::Answer answer{.round = question->round,
                        .epoch = kIncarnation,
                        .first = question->first,
                        .heights = std::vector<quorum::Height>(count),
                        .standings = std::vector(count, quorum::Standing::kCurrent),
                        .hashes = std::vector<quorum::Mac>(hashes),
                        .promised = std::vector<quorum::Epoch>(hashes)};
  if (question->wants_promise) {
    answer.tip.emplace();
    answer.promise.emplace().signature =
        own_key_.sign(quorum::Promise{}.digest(network_, question->prepare, question->configuration));
  }
  to_acknowledge_ = 1;
  return {custody::encode(answer)};
}

Bytes Voter::votes(const ledger::Tip& held) {
  for (std::size_t origin = 0; origin < streams_.size(); ++origin) {
    const ledger::Tip tip = streams_[origin] ? streams_[origin]->sent() : held;
    if (std::exchange(voted_[origin], tip.height) < tip.height) writer_.vote(member_at(origin), tip, false);
  }
  Bytes text;
  writer_.write(kNode, key_, {.epoch = kIncarnation, .acknowledged = std::exchange(to_acknowledge_, {})},
                kFrameBytesMax, /*may_bundle=*/true, text);
  return text;
}

}  // namespace tallyrun::lab::member
