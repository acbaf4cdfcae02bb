// The byte stream of a control connection, over TLS on loopback. Each frame is one TLS record.

#include <boost/endian/arithmetic.hpp>
#include <csignal>

#include "fuzz/fuzzer.h"
#include "platform/tls_context.h"
#include "support/scripted_node.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_corpus() {
  return {join_frames({{0, {0, 0}}, {0, {0, 2, 7}}, {0, {8, 0, 0, 0, 0, 0, 0, 0, 1, 9}}})};
}

void run_input(ByteView input) {
  std::signal(SIGPIPE, SIG_IGN);
  static const TlsContext context = make_tls_context(make_signing_key({}));
  ScriptedNode server;
  const LoopbackSocket socket;
  socket.connect_and_send(server.get_address().endpoint);
  const OpenSslPointer<SSL, SSL_free> session(SSL_new(context.get()));
  SSL_set_fd(session.get(), socket.get_descriptor());
  while (SSL_connect(session.get()) != 1) {
    check_invariant(SSL_want_read(session.get()) && errno == EINTR,
                    "only libFuzzer's timer interrupts the handshake");
  }
  std::string sent;
  for (const Frame& frame : split_frames(input)) {
    SSL_write(session.get(), frame.payload.data(), frame.payload.size());
    sent += as_text(frame.payload);
  }
  shutdown(socket.get_descriptor(), SHUT_WR);
  check_invariant(wait_until([&] { return socket.is_closed_by_peer(); }), "the server closes");

  std::string received;
  for (const Bytes& message : server.get_events().messages) {
    const boost::endian::big_uint32_t size = message.size();
    received.append(as_text({size.data(), sizeof size})).append(as_text(message));
  }
  check_invariant(sent.starts_with(received), "the messages are a prefix of the stream");
}

}  // namespace zanmere::fuzz
