tallyrun_library(net USES ledger multicast absl::function_ref absl::inlined_vector absl::strings OpenSSL::SSL TEST_SHARDS 2
  TESTS_ARE REAL_CLOCK 1)
# Asio picks its allocator by what was included before it, so one file could free what another had made with new.
target_compile_definitions(net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
target_link_libraries(net PRIVATE ipsec_mb)
