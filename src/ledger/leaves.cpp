#include "ledger/leaves.h"

#include "absl/container/inlined_vector.h"

#ifdef TALLYRUN_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // its old names collide with OpenSSL's
#include <intel-ipsec-mb.h>
#endif

namespace tallyrun::ledger {
namespace {

#ifdef TALLYRUN_HAS_IPSEC_MB

// With AVX-512, sixteen leaves take as long as eight do one by one. With the SHA instructions, two take
// little longer than one. The library's other routines are slower than OpenSSL.
std::size_t count_lanes() {
  const auto has = [](std::uint64_t features) { return (imb_get_feature_flags() & features) == features; };
  if (has(IMB_CPUFLAGS_AVX512)) return 16;
  return has(IMB_CPUFLAGS_SSE | IMB_FEATURE_SHANI) ? 2 : 1;
}

// It holds the lanes' state, so each thread has its own.
IMB_MGR* this_threads_manager() {
  thread_local const auto manager = [] {
    std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> made{alloc_mb_mgr(0), free_mb_mgr};
    TALLYRUN_CHECK(made != nullptr);
    // Left to itself, it would prefer AVX2 to the SHA instructions on some processors.
    count_lanes() == 2 ? init_mb_mgr_sse(made.get()) : init_mb_mgr_avx512(made.get());
    return made;
  }();
  return manager.get();
}

// Hashes the first leaves, and returns how many.
std::size_t hash_side_by_side(std::span<const ByteView> leaves, std::span<Digest> digests) {
  static const std::size_t kLanes = count_lanes();
  if (kLanes == 1) return 0;
  const std::size_t count = std::min(digests.size(), (digests.size() + kLanes / 2 - 1) / kLanes * kLanes);
  if (count == 0) return 0;

  IMB_MGR* const manager = this_threads_manager();
  std::size_t completed = 0;
  for (std::size_t index = 0; index < count; ++index) {
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager);
    job.cipher_mode = IMB_CIPHER_NULL;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_HASH_CIPHER;
    job.hash_alg = IMB_AUTH_SHA_256;
    job.src = leaves[index].data();
    job.hash_start_src_offset_in_bytes = 0;
    job.msg_len_to_hash_in_bytes = leaves[index].size();
    job.auth_tag_output = digests[index].data();
    job.auth_tag_output_len_in_bytes = sizeof(Digest);
    for (const IMB_JOB* done = IMB_SUBMIT_JOB(manager); done; done = IMB_GET_COMPLETED_JOB(manager))
      completed += done->status == IMB_STATUS_COMPLETED ? 1 : 0;
  }
  while (const IMB_JOB* done = IMB_FLUSH_JOB(manager))
    completed += done->status == IMB_STATUS_COMPLETED ? 1 : 0;
  TALLYRUN_CHECK(completed == count);
  return count;
}

#else

std::size_t hash_side_by_side(std::span<const ByteView>, std::span<Digest>) { return 0; }

#endif

}  // namespace

std::vector<Digest> hash_leaves(std::span<const std::span<const Batch>> lists) {
  absl::InlinedVector<ByteView, 256> leaves;
  for (const std::span<const Batch> batches : lists) {
    for (const Batch& batch : batches) {
      for (ByteView rest = batch.payload.view(); !rest.empty(); rest = rest.subspan(leaves.back().size()))
        leaves.push_back(rest.first(std::min(rest.size(), kLeafBytes)));
    }
  }
  std::vector<Digest> digests(leaves.size());
  for (std::size_t index = hash_side_by_side(leaves, digests); index < digests.size(); ++index)
    digests[index] = sha256(leaves[index]);
  return digests;
}

}  // namespace tallyrun::ledger
