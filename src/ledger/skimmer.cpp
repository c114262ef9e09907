#include "ledger/skimmer.h"

namespace tallyrun::ledger {

static_assert(kCheckpointOverheadMax <= SavedNumbers::kProducerBytesMax);

void Skimmer::skim(Bytes& bytes, bool is_last) {
  Reader reader{bytes};
  while (part_ != Part::kRest && (is_last || reader.left() >= SavedNumbers::kProducerBytesMax)) {
    step(reader);
    if (!reader.ok()) part_ = Part::kRest;
  }
  const ByteView left = reader.bytes(part_ == Part::kRest ? 0 : reader.left());
  bytes = Bytes{left.begin(), left.end()};
}

void Skimmer::step(Reader& reader) {
  if (part_ == Part::kHead) {
    reader.varint();  // its origin
    read_tip(reader);
    numbers_bytes_ = reader.varint();
    part_ = Part::kNumbers;
  } else if (skimmed_bytes_ < numbers_bytes_) {
    const ByteView producer = SavedNumbers::skip_producer(reader);
    skimmed_bytes_ += producer.size();
    numbers_.bytes(sha256(producer));
  } else {
    const Seal seal = read_seal(reader);
    Digest numbers = numbers_.finish();
    if (reader.left() > 0) numbers = with_last_read(numbers, Digest{reader.array<sizeof(Digest)>()});
    if (reader.ok() && seal.terms.numbers == numbers) seal_ = seal;
    part_ = Part::kRest;
  }
}

}  // namespace tallyrun::ledger
