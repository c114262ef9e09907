tallyrun_library(fault GROUPS adversary oracle USES engine CLI11::CLI11 absl::strings TEST_SHARDS 12)

# See signature_cache.cpp and allocations.cpp.
target_link_options(fault INTERFACE
  LINKER:--wrap=crypto_sign_detached,--undefined=__wrap_crypto_sign_detached
  LINKER:--wrap=_ZN8tallyrun7ed255196verifyERKNS0_5ClaimE
  LINKER:--wrap=_Znwm,--undefined=__wrap__Znwm)
