tallyrun_library(net USES ledger absl::function_ref absl::strings OpenSSL::SSL)
# Asio picks its allocator by what was included before it, so one file could free what another had made with new.
target_compile_definitions(net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)

# Debian has it only for x86-64. Without it, OpenSSL seals: see journal/sealing-datagrams.md.
find_library(IPSEC_MB IPSec_MB)
if(IPSEC_MB)
  target_link_libraries(net PRIVATE ${IPSEC_MB})
  target_compile_definitions(net PRIVATE TALLYRUN_HAS_IPSEC_MB)
endif()
