// Measures published MACs from libraries on the workloads of mac_benchmark.cpp. The header and the
// payload are adjacent there, so each library gets its fastest call, with one buffer.

#include <intel-ipsec-mb.h>
#include <nettle/umac.h>

#include "mac_workload.h"
#include "net/error.h"

namespace zanmere {
namespace {

constexpr std::array<std::uint8_t, 32> kSecret{1, 2, 3};

struct alignas(64) CmacKey {
  std::array<MacKey::Block, 11> encryption_keys, decryption_keys;
  MacKey::Block first_subkey, second_subkey;
};

struct alignas(64) GcmKey {
  gcm_key_data data;
};

std::size_t get_size(const MacJob& job) { return kMacHeaderSize + job.payload.size(); }

template <typename Key>
void register_mac(const std::string& name, auto prepare_key, auto submit_job, auto flush_jobs) {
  register_workloads(name, [=](benchmark::State& state, const std::vector<std::size_t>& sizes) {
    const std::vector<MacKey> handles(kKeyCount);
    std::vector<Key> keys(kKeyCount);
    for (Key& key : keys) prepare_key(key);
    measure_tags(state, handles, sizes, [&](std::span<const MacJob> jobs) {
      for (const MacJob& job : jobs) submit_job(keys[job.key - handles.data()], job);
      flush_jobs();
    });
  });
  benchmark::RegisterBenchmark((name + "/prepare_key").c_str(), [=](benchmark::State& state) {
    Key key;
    while (state.KeepRunning()) prepare_key(key);
    state.counters["key_size"] = sizeof(Key);
  });
}

IMB_JOB* start_hash_job(IMB_MGR* manager, IMB_HASH_ALG algorithm, const MacJob& job) {
  IMB_JOB* hash_job = IMB_GET_NEXT_JOB(manager);
  hash_job->cipher_mode = IMB_CIPHER_NULL;
  hash_job->cipher_direction = IMB_DIR_ENCRYPT;
  hash_job->chain_order = IMB_ORDER_HASH_CIPHER;
  hash_job->hash_alg = algorithm;
  hash_job->src = job.header;
  hash_job->hash_start_src_offset_in_bytes = 0;
  hash_job->msg_len_to_hash_in_bytes = get_size(job);
  hash_job->auth_tag_output = job.tag;
  hash_job->auth_tag_output_len_in_bytes = kMacTagSize;
  return hash_job;
}

void submit_hash_job(IMB_MGR* manager) {
  for (IMB_JOB* job = IMB_SUBMIT_JOB_NOCHECK(manager); job; job = IMB_GET_COMPLETED_JOB(manager)) {
    check_invariant(job->status == IMB_STATUS_COMPLETED, "intel-ipsec-mb completes a job");
  }
}

void register_ipsec_mb(const std::string& name, void (*initialize_manager)(IMB_MGR*)) {
  IMB_MGR* manager = alloc_mb_mgr(0);
  initialize_manager(manager);
  if (imb_get_errno(manager) != 0) return;
  const auto flush_jobs = [=] {
    while (IMB_FLUSH_JOB(manager)) {
    }
  };
  register_mac<GcmKey>(
      name + "_gmac", [=](GcmKey& key) { IMB_AES128_GCM_PRE(manager, kSecret.data(), &key.data); },
      [=](GcmKey& key, const MacJob& job) {
        gcm_context_data context;
        IMB_AES128_GCM_ENC(manager, &key.data, &context, nullptr, nullptr, 0, job.nonce, job.header,
                           get_size(job), job.tag, kMacTagSize);
      },
      [] {});
  register_mac<CmacKey>(
      name + "_cmac",
      [=](CmacKey& key) {
        IMB_AES_KEYEXP_128(manager, kSecret.data(), &key.encryption_keys, &key.decryption_keys);
        IMB_AES_CMAC_SUBKEY_GEN_128(manager, &key.encryption_keys, &key.first_subkey,
                                    &key.second_subkey);
      },
      [=](CmacKey& key, const MacJob& job) {
        start_hash_job(manager, IMB_AUTH_AES_CMAC, job)->u.CMAC = {
            &key.encryption_keys, &key.first_subkey, &key.second_subkey};
        submit_hash_job(manager);
      },
      flush_jobs);
  // A lower bound: it omits the derivation of the one-time key.
  register_mac<MacKey::Block>(
      name + "_poly1305", [](MacKey::Block&) {},
      [=](MacKey::Block& full_tag, const MacJob& job) {
        IMB_JOB* hash_job = start_hash_job(manager, IMB_AUTH_POLY1305, job);
        hash_job->u.POLY1305._key = kSecret.data();
        hash_job->auth_tag_output = full_tag.data();
        hash_job->auth_tag_output_len_in_bytes = full_tag.size();
        submit_hash_job(manager);
      },
      flush_jobs);
}

void register_nettle() {
  register_mac<umac96_ctx>(
      "nettle_umac96", [](umac96_ctx& key) { umac96_set_key(&key, kSecret.data()); },
      [](umac96_ctx& key, const MacJob& job) {
        umac96_set_nonce(&key, kMacNonceSize, job.nonce);
        umac96_update(&key, get_size(job), job.header);
        umac96_digest(&key, kMacTagSize, job.tag);
      },
      [] {});
}

}  // namespace
}  // namespace zanmere

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  zanmere::register_ipsec_mb("ipsec_mb_avx512", init_mb_mgr_avx512);
  zanmere::register_ipsec_mb("ipsec_mb_avx2", init_mb_mgr_avx2);
  zanmere::register_nettle();
  benchmark::RunSpecifiedBenchmarks();
}
