#include "platform/event_loop.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "platform/notifier.h"

namespace zanmere {
namespace {

namespace asio = boost::asio;

void wait_for_signal(const std::shared_ptr<asio::signal_set>& signals, EventLoop::Handler handler) {
  signals->async_wait([signals, handler = std::move(handler)](boost::system::error_code, int) {
    wait_for_signal(signals, handler);
    handler();
  });
}

struct NotificationReader {
  asio::posix::stream_descriptor descriptor;
  EventLoop::Handler handler;
  eventfd_t count = 0;
};

void wait_for_notification(const std::shared_ptr<NotificationReader>& reader) {
  reader->descriptor.async_read_some(asio::buffer(&reader->count, sizeof reader->count),
                                     [reader](boost::system::error_code, std::size_t) {
                                       reader->handler();
                                       wait_for_notification(reader);
                                     });
}

}  // namespace

EventLoop::EventLoop() : context_(std::make_unique<asio::io_context>(/*concurrency_hint=*/1)) {}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const auto work_guard = asio::make_work_guard(*context_);
  context_->run();
}

void EventLoop::stop() { context_->stop(); }

void EventLoop::post(Handler handler) { asio::post(*context_, std::move(handler)); }

void EventLoop::call_after(Duration delay, Handler handler) {
  const auto timer = std::make_shared<asio::steady_timer>(*context_, delay);
  timer->async_wait(
      [timer, handler = std::move(handler)](boost::system::error_code) { handler(); });
}

void EventLoop::handle_signal(int signal_number, Handler handler) {
  wait_for_signal(std::make_shared<asio::signal_set>(*context_, signal_number), std::move(handler));
}

void EventLoop::handle_notifications(const Notifier& notifier, Handler handler) {
  const int copy = check_system_call(fcntl(notifier.get_descriptor(), F_DUPFD_CLOEXEC, 0), "fcntl");
  wait_for_notification(std::make_shared<NotificationReader>(
      NotificationReader{{*context_, copy}, std::move(handler)}));
}

}  // namespace zanmere
