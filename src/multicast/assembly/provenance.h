// Who sent which bytes of a block that proved wrong. When the true block comes, the liar stands out.
#pragma once

#include <vector>

#include "multicast/wire/frames.h"

namespace tallyrun::multicast {

// A block begins with its length.
inline constexpr std::size_t kLengthBytes = 4;

// What a sender says of its bytes, by the way in which it sends them.
enum class Assurance : std::uint8_t {
  kNone,      // it has them from somebody
  kRelayed,   // it had them straight from the origin, which may have lied, or lost that history since
  kVerified,  // they are of a block that the origin signed
};

constexpr Assurance assurance_of(Leg leg) {
  if (!is_answer(leg)) return Assurance::kRelayed;
  return leg == Leg::kRepair ? Assurance::kVerified : Assurance::kNone;
}

struct Source {
  Range range;
  MemberId from{};
  Assurance assurance = Assurance::kRelayed;
  Instant since;  // when the first of them came
};

class Provenance {
 public:
  explicit Provenance(std::size_t statements_max) : statements_max_{statements_max} {}

  void record(Offset offset, ByteView wrong, const std::vector<Source>& sources) {
    for (const Source& source : sources) {
      // The length is kept apart: if that is what was altered, the rest does not line up with any block.
      for (const Range part : {source.range.within({offset, offset + kLengthBytes}),
                               source.range.within({offset + kLengthBytes, source.range.end})}) {
        if (part.empty() || statements_.size() >= statements_max_) continue;
        statements_.push_back({{part, source.from, source.assurance, source.since},
                               digest(wrong.subspan(part.begin - offset, part.size()))});
      }
    }
  }

  // Appends the sources whose bytes differ from the true block's.
  void compare(Offset offset, ByteView truth, std::vector<Source>& wrong) {
    const Range block{offset, offset + truth.size()};
    std::erase_if(statements_, [&](const Statement& statement) {
      const Range range = statement.source.range;
      if (range.within(block) == range &&
          digest(truth.subspan(range.begin - offset, range.size())) != statement.digest) {
        wrong.push_back(statement.source);
      }
      return range.begin < block.end;
    });
  }

 private:
  struct Statement {
    Source source;
    std::size_t digest = 0;
  };

  static std::size_t digest(ByteView bytes) { return std::hash<std::string_view>{}(as_text(bytes)); }

  std::size_t statements_max_;
  std::vector<Statement> statements_;
};

}  // namespace tallyrun::multicast
