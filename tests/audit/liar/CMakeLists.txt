# The product's own node, with some of its functions wrapped: see main.cpp.
add_executable(audit_liar main.cpp false_blocks.cpp false_frames.cpp
  ${PROJECT_SOURCE_DIR}/sim/fault/adversary/mutator.cpp)
target_link_libraries(audit_liar node)
tallyrun_use_precompiled(audit_liar usual_headers)
set_target_properties(audit_liar PROPERTIES OUTPUT_NAME liar RUNTIME_OUTPUT_DIRECTORY ${tools})
add_dependencies(audit audit_liar)

set(SEND _ZN8tallyrun3net9Transport4sendESt4spanIKNS_5TrainELm18446744073709551615EENSt6chrono10time_pointINS6_3_V212steady_clockENS6_8durationIlSt5ratioILl1ELl1000000000EEEEEE)
set(SEAL_BLOCK _ZN8tallyrun6ledger10seal_blockERKNS0_6AuthorERKNS0_3TipESt4spanIKNS0_11HashedBatchELm18446744073709551615EERKNS0_10SigningKeyERKNS0_5TermsES7_IKhLm18446744073709551615EESI_h)
set(HASH_BLOCKS _ZN8tallyrun6ledger11hash_blocksERKSt5arrayIhLm16EESt6vectorINS0_5BlockESaIS6_EE)
foreach(function SEND SEAL_BLOCK HASH_BLOCKS)
  target_link_options(audit_liar PRIVATE LINKER:--wrap=${${function}})
  target_compile_definitions(audit_liar PRIVATE ${function}="${${function}}")
endforeach()
