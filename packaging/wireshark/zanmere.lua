-- Wireshark dissector for version 1 of the tag protocol (docs/protocol.md).
-- Usage: tshark -X lua_script:zanmere.lua -r FILE

local HEADER_SIZE = 40
local PROBE_SIZE = 13
local IPV4_HEADER_SIZE = 20
local IPV6_HEADER_SIZE = 40
local DATA_FIRST_BYTE = 0x10
local PROBE_FIRST_BYTE = 0x11
local NANOSECONDS_PER_SECOND = 1000000000

local protocol = Proto("zanmere", "Zanmere tag protocol")
local fields = {
  version = ProtoField.uint8("zanmere.version", "Version", base.DEC, nil, 0xF0),
  type = ProtoField.uint8("zanmere.type", "Type", base.DEC, {[0] = "data", "probe"}, 0x0F),
  queue = ProtoField.uint8("zanmere.queue", "Queue"),
  sender_seed = ProtoField.uint8("zanmere.sender_seed", "Sender seed", base.DEC, nil, 0xF0),
  receiver_seed = ProtoField.uint8("zanmere.receiver_seed", "Receiver seed", base.DEC, nil, 0x0F),
  for_edge = ProtoField.bool("zanmere.for_edge", "For edge"),
  sender = ProtoField.uint32("zanmere.sender", "Sender"),
  timestamp = ProtoField.absolute_time("zanmere.timestamp", "Timestamp", base.UTC),
  stream = ProtoField.uint64("zanmere.stream", "Stream", base.HEX),
  sequence = ProtoField.uint32("zanmere.sequence", "Sequence"),
  tag = ProtoField.bytes("zanmere.tag", "Tag"),
  padding = ProtoField.bytes("zanmere.padding", "Padding"),
  remainder = ProtoField.bytes("zanmere.remainder", "Truncated or malformed packet"),
  readiness = ProtoField.uint8("zanmere.probe.readiness", "Readiness", base.DEC,
                               {[0] = "unready", "ready", "late"}),
  request = ProtoField.uint8("zanmere.probe.request", "Request"),
  answer = ProtoField.uint8("zanmere.probe.answer", "Answer"),
  requested_interval = ProtoField.uint8("zanmere.probe.requested_ms", "Requested interval (ms)"),
  promised_interval = ProtoField.uint8("zanmere.probe.promised_ms", "Promised interval (ms)"),
  sibling = ProtoField.uint32("zanmere.probe.sibling", "Sibling"),
  cookie = ProtoField.bytes("zanmere.probe.cookie", "Cookie"),
}
protocol.fields = fields

local function add_header(tree, buffer)
  tree:add(fields.version, buffer(0, 1))
  tree:add(fields.type, buffer(0, 1))
  tree:add(fields.queue, buffer(1, 1))
  tree:add(fields.sender_seed, buffer(2, 1))
  tree:add(fields.receiver_seed, buffer(2, 1))
  tree:add(fields.for_edge, buffer(3, 1))
  tree:add(fields.sender, buffer(4, 4))
  local time = buffer(8, 8):uint64()
  local seconds, nanoseconds = time / NANOSECONDS_PER_SECOND, time % NANOSECONDS_PER_SECOND
  tree:add(fields.timestamp, buffer(8, 8), NSTime(seconds:tonumber(), nanoseconds:tonumber()))
  tree:add(fields.stream, buffer(16, 8))
  tree:add(fields.sequence, buffer(24, 4))
  tree:add(fields.tag, buffer(28, 12))
end

local function add_probe(tree, payload)
  tree:add(fields.readiness, payload(0, 1))
  tree:add(fields.request, payload(1, 1))
  tree:add(fields.answer, payload(2, 1))
  tree:add(fields.requested_interval, payload(3, 1))
  tree:add(fields.promised_interval, payload(4, 1))
  tree:add(fields.sibling, payload(5, 4))
  tree:add(fields.cookie, payload(9, 4))
end

-- Returns the captured size of the IP packet at the start of `range`, or 0 if there is none.
local function get_packet_size(range)
  if range:len() < IPV4_HEADER_SIZE then return 0 end
  local sizes = {[4] = range(2, 2):uint(), [6] = IPV6_HEADER_SIZE + range(4, 2):uint()}
  return math.min(sizes[range(0, 1):bitfield(0, 4)] or 0, range:len())
end

local function add_packets(root, tree, buffer, packet_info)
  local offset = HEADER_SIZE
  while offset < buffer:len() do
    local size = get_packet_size(buffer(offset))
    if size == 0 then
      tree:add(buffer(offset, 1):uint() == 0 and fields.padding or fields.remainder, buffer(offset))
      return
    end
    -- A sample can end inside a packet, which the IP dissector reports by raising an error.
    pcall(Dissector.call, Dissector.get("ip"), buffer(offset, size):tvb(), packet_info, root)
    offset = offset + size
  end
end

-- Returns the number of bytes dissected, which is 0 unless the datagram is tagged.
local function dissect_datagram(buffer, packet_info, root)
  if buffer:len() <= HEADER_SIZE then return 0 end
  local first_byte, payload = buffer(0, 1):uint(), buffer(HEADER_SIZE)
  local is_probe = first_byte == PROBE_FIRST_BYTE and payload:len() == PROBE_SIZE
  local is_data = first_byte == DATA_FIRST_BYTE and get_packet_size(payload) > 0
  if not is_probe and not is_data then return 0 end

  packet_info.cols.protocol = "Zanmere"
  local tree = root:add(protocol, buffer())
  add_header(tree, buffer)
  if is_probe then add_probe(tree, payload) else add_packets(root, tree, buffer, packet_info) end
  return buffer:len()
end

-- The protocol has no fixed port.
protocol:register_heuristic("udp", function(...) return dissect_datagram(...) > 0 end)
