#include "packet_io/handoff_queues.h"

#include <cstring>

namespace zanmere {

HandoffQueues::HandoffQueues(std::size_t worker_count) : workers_(worker_count) {
  for (Worker& worker : workers_) {
    while (worker.queues.size() < worker_count) worker.queues.emplace_back(kQueueSize);
  }
}

// An entry is a `Frame` and its bytes. One push publishes both, so a pop sees only whole entries.
bool HandoffQueues::push_frame(std::size_t source_index, std::size_t target_index,
                               const Frame& frame) {
  auto& queue = workers_[target_index].queues[source_index];
  std::vector<std::uint8_t>& entry = workers_[source_index].pushed_bytes;
  entry.resize(sizeof frame + frame.size);
  if (queue.write_available() < entry.size()) return false;
  std::memcpy(entry.data(), &frame, sizeof frame);
  std::memcpy(entry.data() + sizeof frame, frame.data, frame.size);
  queue.push(entry.data(), entry.size());
  return true;
}

std::span<const Frame> HandoffQueues::pop_frames(std::size_t target_index) {
  Worker& worker = workers_[target_index];
  std::size_t size = 0;
  for (std::size_t count = 0; count < workers_.size() && size == 0; ++count) {
    size = worker.queues[worker.next_source_index++ % workers_.size()].pop(
        worker.popped_bytes.get(), kQueueSize);
  }
  worker.popped_frames.clear();
  for (std::size_t offset = 0; offset < size;) {
    Frame& frame = worker.popped_frames.emplace_back();
    std::memcpy(&frame, &worker.popped_bytes[offset], sizeof frame);
    frame.data = worker.popped_bytes.get() + offset + sizeof frame;
    offset += sizeof frame + frame.size;
  }
  return worker.popped_frames;
}

}  // namespace zanmere
