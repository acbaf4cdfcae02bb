-- Wireshark dissector for version 2 of the tag protocol (docs/protocol.md).
-- Usage: tshark -X lua_script:zanmere.lua -r FILE

local HEADER_SIZE = 40
local STAMP_SIZE = 8
local ACKNOWLEDGEMENT_SIZE = 34
local FRAGMENT_HEADER_SIZE = 4
local IPV4_HEADER_SIZE = 20
local IPV6_HEADER_SIZE = 40
local VERSION = 2
local DATA, ACKNOWLEDGEMENT, PROBE, FRAGMENT = 0, 1, 2, 3
local PADDING_RECORD, ACKNOWLEDGEMENT_RECORD, FIRST_STAMP_RECORD = 0, 1, 0x80
local NONCE_RECORD, FIRST_CRITICAL_RECORD = 2, 0x40
local RECORD_HEADER_SIZE = 3
local KNOWN_FLAGS = 0x05
local NANOSECONDS_PER_SECOND = 1000000000

local protocol = Proto("zanmere", "Zanmere tag protocol")
local fields = {
  version = ProtoField.uint8("zanmere.version", "Version", base.DEC, nil, 0xF0),
  type = ProtoField.uint8("zanmere.type", "Type", base.DEC,
                          {[0] = "data", "acknowledgement", "probe", "fragment"}, 0x0F),
  queue = ProtoField.uint8("zanmere.queue", "Queue"),
  sender_seed = ProtoField.uint8("zanmere.sender_seed", "Sender seed", base.DEC, nil, 0xF0),
  receiver_seed = ProtoField.uint8("zanmere.receiver_seed", "Receiver seed", base.DEC, nil, 0x0F),
  for_edge = ProtoField.bool("zanmere.for_edge", "For edge", 8, nil, 0x01),
  data_key = ProtoField.bool("zanmere.data_key", "Data key", 8, nil, 0x04),
  sender = ProtoField.uint32("zanmere.sender", "Sender"),
  timestamp = ProtoField.absolute_time("zanmere.timestamp", "Timestamp", base.UTC),
  stream = ProtoField.uint64("zanmere.stream", "Stream", base.HEX),
  sequence = ProtoField.uint32("zanmere.sequence", "Sequence"),
  tag = ProtoField.bytes("zanmere.tag", "Tag"),
  padding = ProtoField.bytes("zanmere.padding", "Padding"),
  remainder = ProtoField.bytes("zanmere.remainder", "Truncated or malformed packet"),
  resent = ProtoField.bool("zanmere.stamp.resent", "Resent", 24, nil, 0x400000),
  diverted = ProtoField.bool("zanmere.stamp.diverted", "Diverted", 24, nil, 0x200000),
  reports_mtu = ProtoField.bool("zanmere.stamp.reports_mtu", "Report MTU", 24, nil, 0x100000),
  relays = ProtoField.uint24("zanmere.stamp.relays", "Relay count", base.DEC, nil, 0x0C0000),
  resends = ProtoField.uint24("zanmere.stamp.resends", "Resend count", base.DEC, nil, 0x038000),
  returned = ProtoField.bool("zanmere.stamp.returned", "Returned", 24, nil, 0x004000),
  slot = ProtoField.uint24("zanmere.stamp.slot", "Time slot", base.DEC, nil, 0x003FFF),
  lane = ProtoField.uint8("zanmere.stamp.lane", "Lane"),
  counter = ProtoField.uint32("zanmere.stamp.counter", "Counter"),
  ready = ProtoField.uint8("zanmere.acknowledgement.ready", "Ready"),
  workers = ProtoField.uint8("zanmere.acknowledgement.workers", "Worker count"),
  highest = ProtoField.uint32("zanmere.acknowledgement.highest", "Highest sequence"),
  acknowledged_stream = ProtoField.uint64("zanmere.acknowledgement.stream", "Stream", base.HEX),
  echo = ProtoField.uint64("zanmere.acknowledgement.echo_ns", "Echo (ns)"),
  clock_step = ProtoField.int16("zanmere.acknowledgement.clock_step_ms", "Clock step (ms)"),
  retention_time = ProtoField.uint8("zanmere.acknowledgement.retention_time",
                                    "Retention time (4 ms)"),
  sibling = ProtoField.uint32("zanmere.acknowledgement.sibling", "Sibling", base.HEX),
  sibling_report = ProtoField.uint16("zanmere.acknowledgement.sibling_report", "Sibling report"),
  congested = ProtoField.uint8("zanmere.acknowledgement.congested", "Congested"),
  blocks = ProtoField.bytes("zanmere.acknowledgement.blocks", "Blocks"),
  nonce = ProtoField.uint64("zanmere.nonce", "Receiver nonce", base.HEX),
  optional_record = ProtoField.bytes("zanmere.optional_record", "Optional record"),
  total_size = ProtoField.uint16("zanmere.fragment.total_size", "Total size"),
  fragment_index = ProtoField.uint8("zanmere.fragment.index", "Fragment index"),
  fragment_count = ProtoField.uint8("zanmere.fragment.count", "Fragment count"),
}
protocol.fields = fields

local function add_header(tree, buffer)
  tree:add(fields.version, buffer(0, 1))
  tree:add(fields.type, buffer(0, 1))
  tree:add(fields.queue, buffer(1, 1))
  tree:add(fields.sender_seed, buffer(2, 1))
  tree:add(fields.receiver_seed, buffer(2, 1))
  tree:add(fields.for_edge, buffer(3, 1))
  tree:add(fields.data_key, buffer(3, 1))
  tree:add(fields.sender, buffer(4, 4))
  local time = buffer(8, 8):uint64()
  local seconds, nanoseconds = time / NANOSECONDS_PER_SECOND, time % NANOSECONDS_PER_SECOND
  tree:add(fields.timestamp, buffer(8, 8), NSTime(seconds:tonumber(), nanoseconds:tonumber()))
  tree:add(fields.stream, buffer(16, 8))
  tree:add(fields.sequence, buffer(24, 4))
  tree:add(fields.tag, buffer(28, 12))
end

-- Returns the size of the record, or 0 if it is truncated.
local function add_acknowledgement(parent, range)
  if range:len() < ACKNOWLEDGEMENT_SIZE then return 0 end
  local size = math.min(ACKNOWLEDGEMENT_SIZE + 8 * range(3, 1):uint(), range:len())
  local tree = parent:add(range(0, size), "Acknowledgement")
  tree:add(fields.ready, range(1, 1))
  tree:add(fields.workers, range(2, 1))
  tree:add(fields.highest, range(4, 4))
  tree:add(fields.acknowledged_stream, range(8, 8))
  tree:add(fields.echo, range(16, 8))
  tree:add(fields.clock_step, range(24, 2))
  tree:add(fields.retention_time, range(26, 1))
  tree:add(fields.sibling, range(27, 4))
  tree:add(fields.sibling_report, range(31, 2))
  tree:add(fields.congested, range(33, 1))
  if size > ACKNOWLEDGEMENT_SIZE then
    tree:add(fields.blocks, range(ACKNOWLEDGEMENT_SIZE, size - ACKNOWLEDGEMENT_SIZE))
  end
  return size
end

-- Returns the size of the record, or 0 if it is truncated.
local function add_optional_record(tree, range)
  if range:len() < RECORD_HEADER_SIZE then return 0 end
  local size = RECORD_HEADER_SIZE + range(1, 2):uint()
  if size > range:len() then return 0 end
  if range(0, 1):uint() == NONCE_RECORD and size >= RECORD_HEADER_SIZE + 8 then
    tree:add(fields.nonce, range(RECORD_HEADER_SIZE, 8))
  else
    tree:add(fields.optional_record, range(0, size))
  end
  return size
end

-- Returns the captured size of the IP packet at the start of `range`, or 0 if there is none.
local function get_packet_size(range)
  if range:len() < IPV4_HEADER_SIZE then return 0 end
  local sizes = {[4] = range(2, 2):uint(), [6] = IPV6_HEADER_SIZE + range(4, 2):uint()}
  return math.min(sizes[range(0, 1):bitfield(0, 4)] or 0, range:len())
end

-- Returns the size of the record, or 0 if it has no IP packet.
local function add_packet(root, parent, range, packet_info)
  local size = range:len() > STAMP_SIZE and get_packet_size(range(STAMP_SIZE)) or 0
  if size == 0 then return 0 end
  local tree = parent:add(range(0, STAMP_SIZE), "Stamp")
  for _, name in ipairs({"resent", "diverted", "reports_mtu", "relays", "resends", "returned",
                         "slot"}) do
    tree:add(fields[name], range(0, 3))
  end
  tree:add(fields.lane, range(3, 1))
  tree:add(fields.counter, range(4, 4))
  -- A sample can end inside a packet, which the IP dissector reports by raising an error.
  pcall(Dissector.call, Dissector.get("ip"), range(STAMP_SIZE, size):tvb(), packet_info, root)
  return STAMP_SIZE + size
end

local function add_records(root, tree, buffer, packet_info)
  local offset = HEADER_SIZE
  while offset < buffer:len() do
    local range, size = buffer(offset), 0
    local first_byte = range(0, 1):uint()
    if first_byte >= FIRST_STAMP_RECORD then size = add_packet(root, tree, range, packet_info) end
    if first_byte == ACKNOWLEDGEMENT_RECORD then size = add_acknowledgement(tree, range) end
    if first_byte >= NONCE_RECORD and first_byte < FIRST_CRITICAL_RECORD then
      size = add_optional_record(tree, range)
    end
    if size == 0 then
      tree:add(first_byte == PADDING_RECORD and fields.padding or fields.remainder, range)
      return
    end
    offset = offset + size
  end
end

-- Returns whether the payload suits the datagram's type.
local function is_plausible(datagram_type, buffer)
  local size = buffer:len() - HEADER_SIZE
  local first_byte = size > 0 and buffer(HEADER_SIZE, 1):uint() or PADDING_RECORD
  return datagram_type == DATA and first_byte >= FIRST_STAMP_RECORD
    or datagram_type == ACKNOWLEDGEMENT and first_byte == ACKNOWLEDGEMENT_RECORD
    or datagram_type == ACKNOWLEDGEMENT and first_byte == NONCE_RECORD
    or datagram_type == PROBE and first_byte == PADDING_RECORD
    or datagram_type == FRAGMENT and size > FRAGMENT_HEADER_SIZE
end

-- Returns the number of bytes dissected, which is 0 unless the datagram is tagged.
local function dissect_datagram(buffer, packet_info, root)
  if buffer:len() < HEADER_SIZE or buffer(0, 1):bitfield(0, 4) ~= VERSION then return 0 end
  local datagram_type = buffer(0, 1):bitfield(4, 4)
  local flags = buffer(3, 1):uint()
  if bit.band(flags, KNOWN_FLAGS) ~= flags or not is_plausible(datagram_type, buffer) then
    return 0
  end

  packet_info.cols.protocol = "Zanmere"
  local tree = root:add(protocol, buffer())
  add_header(tree, buffer)
  if datagram_type == FRAGMENT then
    tree:add(fields.total_size, buffer(HEADER_SIZE, 2))
    tree:add(fields.fragment_index, buffer(HEADER_SIZE + 2, 1))
    tree:add(fields.fragment_count, buffer(HEADER_SIZE + 3, 1))
  else
    add_records(root, tree, buffer, packet_info)
  end
  return buffer:len()
end

-- The protocol has no fixed port.
protocol:register_heuristic("udp", function(...) return dissect_datagram(...) > 0 end)
