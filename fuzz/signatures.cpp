// Our checks against libsodium's. Random bytes are never a signature, so the input is a list of recipes for a
// signer who breaks rules. What it makes is valid, or nearly so.
#include "base/codec.h"
#include "ed25519/test_signer.h"
#include "fuzz/key_tables.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {
namespace {

using ed25519::Claim;
using ed25519::Encoded;

struct Recipe {
  Encoded secret, nonce, message;
  std::uint8_t key_torsion, r_torsion, flaw, bit;
};

Claim follow(Recipe recipe) {
  recipe.secret.back() %= 16, recipe.nonce.back() %= 16;  // below the group's order
  if (recipe.secret == Encoded{}) recipe.secret = {1};    // a weak key gets no table
  const Encoded key = ed25519::with_torsion(ed25519::times_base(recipe.secret), recipe.key_torsion % 8);
  Encoded r = ed25519::with_torsion(ed25519::times_base(recipe.nonce), recipe.r_torsion % 8);
  enum Flaw { kAnyR = 4, kOtherR, kLargeS, kBitTurned };
  const int flaw = recipe.flaw % 8;
  if (flaw == kAnyR) r = recipe.message;
  if (flaw == kOtherR) r[recipe.bit / 8] ^= 1 << recipe.bit % 8;
  Claim claim = ed25519::sign(recipe.secret, key, recipe.nonce, r, recipe.message);
  if (flaw == kLargeS) ed25519::add_order_to_s(claim.signature);
  if (flaw == kBitTurned) claim.signature[32 + recipe.bit / 8] ^= 1 << recipe.bit % 8;
  return claim;
}

}  // namespace

std::vector<Bytes> examples() {
  allow_for_key_tables(ed25519::kEquationsMax);
  Bytes recipes(9 * sizeof(Recipe));
  randombytes_buf_deterministic(recipes.data(), recipes.size(), Encoded{}.data());
  return {Bytes(sizeof(Recipe)), Bytes(sizeof(Recipe), 8), recipes};
}

void check(ByteView input) {
  std::vector<Claim> claims;
  for (Reader reader{input}; reader.left() >= sizeof(Recipe) && claims.size() < ed25519::kEquationsMax;)
    claims.push_back(follow(std::bit_cast<Recipe>(reader.array<sizeof(Recipe)>())));
  const ed25519::Verdicts verdicts = library_verdicts(claims);
  for (const ed25519::Width width : {ed25519::Width::kNarrow, ed25519::Width::kWide}) {
    TALLYRUN_CHECK(table_verdicts(ed25519::evaluate_in_one_lane, width, claims) == verdicts);
    TALLYRUN_CHECK(!ed25519::has_four_lanes() ||
                   table_verdicts(ed25519::evaluate_in_four_lanes, width, claims) == verdicts);
    TALLYRUN_CHECK(!ed25519::has_eight_lanes() ||
                   table_verdicts(ed25519::evaluate_in_eight_lanes, width, claims) == verdicts);
  }
}

}  // namespace tallyrun::fuzz
