#include "quorum/signing.h"

namespace tallyrun::quorum {

std::vector<SignatureRequest> requests_for(std::uint64_t round, const Tips& tips) {
  if (tips.empty()) return {{.round = round}};
  const MemberId first = tips.begin()->first;
  const auto streams = static_cast<std::uint32_t>(index_of(tips.rbegin()->first) - index_of(first) + 1);
  std::vector<SignatureRequest> parts;
  std::size_t bytes = SignatureRequest::kHeightBytesMax;
  for (std::uint32_t index = 0; index < streams; ++index) {
    if (bytes >= SignatureRequest::kHeightBytesMax) {
      parts.push_back({round, first, streams, index});
      bytes = 0;
    }
    const auto tip = tips.find(member_at(index_of(first) + index));
    bytes += varint_size(parts.back().heights.emplace_back(tip != tips.end() ? tip->second.height : 0));
  }
  return parts;
}

}  // namespace tallyrun::quorum
