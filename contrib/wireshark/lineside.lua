-- A Wireshark dissector for Lineside. Copy it to ~/.local/lib/wireshark/plugins/, or try it, not as root, with
--
--     tshark -X lua_script:lineside.lua -r bus.pcapng -Y 'lineside.kind == "Nak"'
--
-- Subscribers have ephemeral ports, so datagrams are known by their contents. Of a sealed datagram only the
-- envelope is shown. Topics are named if the capture holds their catalog, which `lineside ls` makes publishers send.

local lineside = Proto("lineside", "Lineside")
local MAGIC, VERSION, SEALED = 0x4c, 10, 0xe5
-- How a knock begins in every version.
local KNOCK = 0x4c0618
-- Added to the kind of a packet that goes by unicast in place of multicast.
local COPY = 0x80
-- Added if a block of sections follows the epoch.
local HAS_SECTIONS = 0x40

-- Layouts, as in crates/lineside-proto/src/wire. A field is "name type", and is filtered as lineside.name.
-- A type is an encoding or another layout. Before it, ? marks an optional field, and * a list that ends the datagram
-- or the section. Under `sections` are a layout's optional sections, by number. A flag among those is empty.
local layouts = {
    Lane = { "group number", "number number", "listeners number", "sent_at time", "trail ?Trail" },
    Trail = { "slot number", "marks bytes" },
    Data = { "lane Lane", "patience time", "is_private flag", "record *record" },
    Parity = { "lane Lane", "span number", "row number", "symbol rest" },
    Nak = {
        "token tag", "group number", "echo time", "is_repeat flag", "can_decode flag", "is_of_outage flag",
        "is_scout flag", "is_clear flag", "answer_time time", "missing *number",
    },

    StreamState = { "newest number", "repairable number", "route number", "next_route ?number", "shadow_group number" },
    Heartbeat = {
        "bus tag", "name text", "uptime time", "unsent_for time", "window time", "topics number", "groups number",
        "ttl number", "first_stream number", "stream_state *StreamState",
        sections = {
            [1] = "closed_at time", [2] = "leaving_in time", [3] = "state StateSummary", [4] = "turnover Turnover",
            [5] = "pledge Pledge", [6] = "sent_late_by time", [7] = "stopped_for time", [8] = "born_on time",
            [9] = "boot Boot", [10] = "foreigner Foreigner", [11] = "sighting Sighting", [12] = "last_end LastEnd",
            [13] = "keepers number", [14] = "neighbour address", [15] = "neighbour_uptime time",
            [16] = "message_bytes number", [17] = "linger time", [18] = "audience number",
            [19] = "typical_loss_ppm number", [20] = "askers number", [21] = "replayed number",
            [22] = "shadow_speed number", [23] = "linger_step number", [24] = "is_merged flag", [25] = "is_hurried flag",
            [26] = "scope text", [27] = "other_scope text", [28] = "others_on_host number",
            [29] = "keeps_history flag",
            [30] = "request_delay time", [31] = "report_delay time", [32] = "complaint_delay time",
            [40] = "digest Digest", [41] = "skips_beats flag", [42] = "forwarded *Forwarded",
            [44] = "opening Opening", [45] = "quotes Quotes",
            [50] = "is_stalling flag", [55] = "skips_two_beats flag",
        },
    },
    Forwarded = { "other_epoch tag", "other_address address", "other_port number", "other_uptime time", "other_topics number", "other_digest bytes" },
    Boot = { "boot_id tag", "born_after time" },
    Opening = { "has_crowd flag", "quiet_until time", "will_name flag" },
    Quote = { "other_epoch tag", "other_uptime time", "ago time" },
    Quotes = { "quote *Quote" },
    Turnover = { "live_topics number", "forgotten number" },
    Pledge = { "alive_until time", "member ?Account" },
    Account = {
        "run number", "spans spans", "forgotten_number number", "level_at ?time",
        "has_whole_state flag", "is_closed flag",
    },
    Sighting = { "other_epoch tag", "other_address address", "other_port number", "unheard_for time", "other_state ?KeptState", "has_answered flag" },
    Foreigner = { "other_epoch tag", "other_name text", "other_address address", "other_port number", "other_format number" },
    LastEnd = { "ends number", "other_epoch tag", "gone_by time", "other_state ?KeptState" },
    KeptState = { "other_name text", "state_topics number" },
    Recall = { "token tag", "first_end number", "ended_since time" },
    End = {
        "other_epoch tag", "other_name text", "gone_by time", "lived time", "lingered time", "state_topics number",
        sections = { [1] = "other_scope text", [2] = "is_member flag" },
    },
    Ends = { "token tag", "first_end number", "until_end number", "life *End" },
    StateSummary = { "snapshot_topics number", "complete_topics ?number" },
    Move = { "still number", "newest number" },
    Digest = { "still_since time", "sent_until time", "forgotten number", "first_stream number", "move *Move" },
    Report = {
        "loss_ppm number", "round_trip time", "backlog number", "verdict number",
        "width number", "behind_by ?time", "silent_lanes number", "unheard_hosts number", "has_other_groups flag", "was_forgotten flag",
        "gets_only_short flag", "is_rationed flag", "pause time",
        sections = { [1] = "desk_name text", [10] = "outcome number", [2] = "wanted_step number", [3] = "naps flag", [11] = "release Release" },
    },
    Release = { "major number", "minor number", "patch number" },
    Needs = { "lacks_multicast flag", "hears_lanes flag" },
    Hello = {
        "nonce tag", "stamp tag", "token tag", "needs Needs", "interests bytes", "group *number",
        includes = "Report", sections = { [32] = "cursors Cursors", [33] = "awaited Awaited" },
    },
    Awaited = { "topics number", "patterns text" },
    Cursors = { "topics number", "cursor *Start" },
    Welcome = { "nonce tag", "stamp tag", "token tag", "uptime time", "service number", sections = { [1] = "waited time", [4] = "has_crowd flag" } },
    Lookup = { "token tag", "first_topic number" },
    CatalogEntry = { "topic text", "stream number", "topic_kind number", "stream_name ?text" },
    Catalog = {
        "first_topic number", "more flag", "entry *item",
        sections = { [1] = "forgotten number", [2] = "most_topics number", [3] = "forgotten_number number" },
    },
    LaterTopic = { "declared CatalogEntry", "generation number", "base number", "retired_at ?time" },
    Retirement = { "retired_topic number", "last_seq number", "retired_at time" },
    Tombstone = { "first_forgotten number", "forgotten_until number" },
    Gap = { "dropped_items number", "retired_by time", "last_stream number" },
    Since = { "stream number", "uptime time", "rewind time" },
    Reaching = { "subscription number", "uptime time" },
    Placing = { "topic_id number", "above number" },
    Locate = {
        "token tag", "nonce tag", "topics number", "since *Since",
        sections = { [1] = "reaching *Reaching", [2] = "placing *Placing" },
    },
    Start = { "stream number", "seq number" },
    Reach = { "through number", "was_level flag" },
    Reached = { "subscription number", "located ?Reach" },
    Placed = { "topic_id number", "above number", "seq number", "floor number" },
    Located = {
        "nonce tag", "uptime time", "start *Start",
        sections = { [1] = "reached *Reached", [2] = "placed *Placed" },
    },
    SnapshotNeed = { "stream number", "since_change number" },
    SnapshotRequest = { "token tag", "need *SnapshotNeed" },
    Snapshot = { "stream number", "snapshots_topic number", "first_seq number", "until_seq number", "since_change number", "through_change number", "expires_at time" },
    SnapshotOffer = { "snapshot *Snapshot" },

    Knock = { "bus tag", "padding rest" },
    SizeProbe = { "token tag" },
    Filler = { "is_full flag", "padding rest" },

    Position = { "seq number", "piece number" },
    Want = { "stream number", "from Position", "messages number", "until_piece number" },
    Fetch = { "token tag", "speed number", "feed number", "interval time", "echo time",
              "can_share flag", "is_on_shadows flag", "is_congested flag", "want *Want",
              sections = { [1] = "is_slight flag" } },
    Replay = { "sent_at time", "number number", "is_apart flag", "record *record" },

    Inquiry = { "token tag", "nonce tag" },
    Figures = {
        "uptime time", "messages number", "refused number", "bytes_sent number", "data number", "parity number",
        "repairs number", "catch_up number", "naks number", "naks_refused number", "window_bytes number",
        "window_cap_bytes number", "listeners number", "over_budget number", "max_datagram number",
    },
    ListenerState = { "address address", "port number", "quiet_for time", "report Report", "needs Needs", "naks_per_second number" },
    Status = { "nonce tag", "figures Figures", "listener *ListenerState" },
    Place = { "address address", "port number" },
    RosterRequest = { "token tag", "nonce tag", "after_listener ?Place" },
    Roster = { "nonce tag", "is_partial flag", "listener *ListenerState" },

    -- Request and reply, as in crates/lineside-request/src/wire.rs.
    Service = { "frame frame" },
    Ticket = { "session tag", "call_slot octet", "number number" },
    Piece = { "total number", "pieces octet", "piece octet", "payload bytes" },
    Offer = { "bus tag", "uptime time", "standing number", "other_epoch tag", "member_run tag", "name text", "patterns text" },
    CallerHello = { "caller tag", "token tag", "stamp tag", "padding bytes" },
    CallerWelcome = { "caller tag", "token tag", "stamp tag", "uptime time", "standing number", "session tag" },
    Request = { "ticket Ticket", "stamp tag", "deadline time", "body Piece" },
    Poll = { "ticket Ticket", "stamp tag", "heard time", "received bytes" },
    RequestStatus = { "ticket Ticket", "stamp tag", "uptime time", "fate number", "received bytes" },
    Reply = { "ticket Ticket", "stamp tag", "uptime time", "body Piece" },
    Done = { "ticket Ticket" },
    Stranger = { "session tag" },
}

-- Each kind's name and, if that is not the same, its layout.
local kinds = {
    [1] = { "Data" }, [2] = { "Resend", "Data" }, [3] = { "Probe", "Lane" }, [4] = { "Parity" }, [5] = { "Nak" },
    [16] = { "Heartbeat" }, [17] = { "Hello" }, [18] = { "Welcome" }, [19] = { "Lookup" }, [20] = { "Catalog" },
    [21] = { "Locate" }, [22] = { "Located" }, [23] = { "Digest" },
    [24] = { "Knock" }, [25] = { "Greeting", "Heartbeat" }, [26] = { "SizeProbe" }, [27] = { "Filler" },
    [29] = { "Recall" }, [30] = { "Ends" }, [31] = { "Beacon", "Heartbeat" },
    [32] = { "Fetch" }, [33] = { "Replay" }, [40] = { "SnapshotRequest" }, [41] = { "SnapshotOffer" },
    [48] = { "Inquiry" }, [49] = { "Status" }, [50] = { "RosterRequest" }, [51] = { "Roster" }, [56] = { "Service" },
}

-- The fields that the one-line summary quotes, where a packet has them.
local SUMMARY = { "frame_kind", "name", "group", "number", "missing", "speed", "span", "backlog" }

-- Fields ---------------------------------------------------------------------------------------------------------------

local declare = {
    number = ProtoField.uint64,
    octet = ProtoField.uint64,
    time = ProtoField.relative_time,
    flag = ProtoField.bool,
    text = ProtoField.string,
    bytes = ProtoField.bytes,
    rest = ProtoField.bytes,
    address = ProtoField.ipv4,
    tag = function(filter, title) return ProtoField.uint64(filter, title, base.HEX) end,
}

local kind_names = {}
for number, kind in pairs(kinds) do kind_names[number] = kind[1] end
local fields = { kind = ProtoField.uint8("lineside.kind", "kind", base.DEC, kind_names, HAS_SECTIONS - 1) }

-- Wireshark has one type for each name, whatever layouts use it.
local declared_by = {}

local function field(name, type)
    local declaration = declare[type] or ProtoField.none
    assert((declared_by[name] or declaration) == declaration, "two types of field are called " .. name)
    declared_by[name] = declaration
    fields[name] = fields[name] or declaration("lineside." .. name, (name:gsub("_", " ")))
end

local function parse_specs(lines)
    for place, line in pairs(lines) do
        if type(place) == "number" then
            local name, mark, type = line:match("^(%S+) ([?*]?)(%S+)$")
            lines[place] = { name = name, mark = mark, type = type }
            field(name, type)
        end
    end
end

for _, layout in pairs(layouts) do
    parse_specs(layout)
    parse_specs(layout.sections or {})
end
for name, type in pairs({
    is_copy = "flag", version = "number", unknown_section = "number", after = "number",
    epoch = "tag", published_ms = "number", topic_id = "number", pieces = "number", payload = "bytes",
    key_id = "number", sender_id = "bytes", channel = "number", counter = "number", sealed = "bytes",
    label_flags = "number", label_number = "number", identity = "text", frame_kind = "text", lan_address = "text",
}) do field(name, type) end

lineside.fields = fields
local malformed = ProtoExpert.new("lineside.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
lineside.experts = { malformed }

-- By epoch, then by topic id.
local topic_names = {}
function lineside.init() topic_names = {} end

-- Decoding. A reader is { tvb, at, limit, topics, seen }, where seen holds each field's values so far. ------------------

local function take(reader, len)
    if reader.at + len > reader.limit then error("cut short", 0) end
    reader.at = reader.at + len
    return reader.tvb(len > 0 and reader.at - len or 0, len)
end

-- Seven bits a byte, lowest first. Only a number in a member's run can take ten bytes.
local function take_number(reader)
    local start, value = reader.at, UInt64(0)
    for shift = 0, 63, 7 do
        local byte = take(reader, 1):uint()
        value = value:bor(UInt64(byte % 128):lshift(shift))
        if byte < 128 then return reader.tvb(start, reader.at - start), value end
    end
    error("number too large", 0)
end

local function take_count(reader) return select(2, take_number(reader)):tonumber() end

-- Each returns the bytes it took, and their value unless Wireshark can tell.
local encodings = {
    number = take_number,
    rest = function(reader) return take(reader, reader.limit - reader.at) end,
    bytes = function(reader) return take(reader, take_count(reader)) end,
    address = function(reader) return take(reader, 4) end,
}

function encodings.text(reader)
    local range = encodings.bytes(reader)
    return range, range:string(ENC_UTF_8)
end

function encodings.octet(reader)
    local range = take(reader, 1)
    return range, UInt64(range:uint())
end

function encodings.tag(reader)
    local range = take(reader, 8)
    return range, range:le_uint64()
end

function encodings.flag(reader)
    local range = take(reader, 1)
    return range, range:uint() ~= 0
end

function encodings.time(reader)
    local range, micros = take_number(reader)
    return range, NSTime((micros / 1000000):tonumber(), (micros % 1000000):tonumber() * 1000)
end

local function add(reader, tree, name, range, value)
    if value == nil then return tree:add(fields[name], range) end
    reader.seen[name] = reader.seen[name] or {}
    table.insert(reader.seen[name], value)
    return tree:add(fields[name], range, value)
end

-- A record begins with 1 + 2 * step + next. The step is from the stamp before, as 0, 1, 2, 3... for 0, -1, 1, -2... ms.
-- Unless it is the same topic's next message, then come 2 * topic id + (1 if it is a piece of a longer message), and its number.
local function read_record(reader, tree)
    local first_range, first = take_number(reader)
    local step, stamp = (first - 1) / 2, reader.stamp or UInt64(0)
    reader.stamp = (step % 2):tonumber() == 0 and stamp + step / 2 or stamp - (step + 1) / 2
    add(reader, tree, "published_ms", first_range, reader.stamp)
    local range, seq_range, is_piece = first_range, first_range, false
    if (first % 2):tonumber() == 0 and reader.record_seq then
        reader.record_seq = reader.record_seq + 1
    else
        local head
        range, head = take_number(reader)
        reader.record_topic, is_piece = (head / 2):tonumber(), (head % 2):tonumber() == 1
        seq_range, reader.record_seq = take_number(reader)
    end
    local id, seq = reader.record_topic, reader.record_seq
    add(reader, tree, "topic_id", range, UInt64(id))
    if reader.topics[id] then add(reader, tree, "topic", range, reader.topics[id]):set_generated() end
    add(reader, tree, "seq", seq_range, seq)
    if is_piece then
        add(reader, tree, "piece", take_number(reader))
        add(reader, tree, "pieces", take_number(reader))
    end
    add(reader, tree, "payload", encodings.bytes(reader))
    tree:append_text((": %s #%s"):format(reader.topics[id] or ("topic " .. id), tostring(seq)))
end

local read_layout

-- An item of a catalog is a topic's entry, or else a zero and a number for one of these.
local ITEMS = { [0] = "LaterTopic", "Retirement", "Tombstone", "Gap" }

local function read_item(reader, tree)
    local seen, layout = reader.seen, "CatalogEntry"
    local number = reader.item or seen.first_topic[1]:tonumber()
    if reader.tvb(reader.at, 1):uint() == 0 then
        take(reader, 1)
        layout = ITEMS[take_count(reader)] or error("unknown item", 0)
    end
    read_layout(reader, tree, layouts[layout])
    if layout == "CatalogEntry" or layout == "LaterTopic" then reader.topics[number] = seen.topic[#seen.topic] end
    reader.item = number + (layout == "Gap" and seen.dropped_items[#seen.dropped_items]:tonumber() or 1)
end

-- A count, and then each end of each span as its distance from the end before.
local function read_spans(reader, tree)
    local reached = UInt64(0)
    for index = 1, 2 * take_count(reader) do
        local range, distance = take_number(reader)
        reached = reached + distance
        add(reader, tree, index % 2 == 1 and "after" or "through", range, reached)
    end
end

local FRAMES = { "Offer", "CallerHello", "CallerWelcome", "Request", "Poll", "RequestStatus", "Reply", "Done", "Stranger" }

local function read_frame(reader, tree)
    local range, number = take_number(reader)
    local name = FRAMES[number:tonumber()] or error("unknown frame", 0)
    add(reader, tree, "frame_kind", range, name)
    read_layout(reader, tree, layouts[name])
end

local special = { frame = read_frame, record = read_record, item = read_item, spans = read_spans }

local function read_field(reader, tree, spec)
    if encodings[spec.type] then return add(reader, tree, spec.name, encodings[spec.type](reader)) end
    local start = reader.at
    local subtree = tree:add(fields[spec.name], take(reader, 1))
    reader.at = start
    if special[spec.type] then special[spec.type](reader, subtree) else read_layout(reader, subtree, layouts[spec.type]) end
    subtree:set_len(reader.at - start)
end

local function read_spec(reader, tree, spec)
    if spec.mark == "*" then
        while reader.at < reader.limit do
            -- Zeros may pad a list of records.
            if spec.type == "record" and reader.tvb(reader.at, 1):uint() == 0 then return encodings.rest(reader) end
            read_field(reader, tree, spec)
        end
    elseif spec.mark == "" or take_count(reader) == 1 then
        read_field(reader, tree, spec)
    end
end

-- Reads a length, lets `read` take up to so many bytes, and skips any that it leaves.
local function within_length(reader, read)
    local len, outer_limit = take_count(reader), reader.limit
    if reader.at + len > outer_limit then error("cut short", 0) end
    reader.limit = reader.at + len
    read()
    reader.at, reader.limit = reader.limit, outer_limit
end

local function section_of(layout, number)
    return layout and ((layout.sections or {})[number] or section_of(layouts[layout.includes], number))
end

local function read_section(reader, tree, layout)
    local range, number = take_number(reader)
    local spec = section_of(layout, number:tonumber())
    within_length(reader, function()
        if not spec then
            add(reader, tree, "unknown_section", range, number)
        elseif spec.type == "flag" then
            add(reader, tree, spec.name, range, true)
        else
            read_spec(reader, tree, spec)
        end
    end)
end

-- A packet's kind says whether it has a block of sections. A nested layout that can have sections always has a block.
function read_layout(reader, tree, layout, has_block)
    if has_block or (has_block == nil and layout.sections) then
        within_length(reader, function()
            while reader.at < reader.limit do read_section(reader, tree, layout) end
        end)
    end
    if layout.includes then read_layout(reader, tree, layouts[layout.includes], false) end
    for _, spec in ipairs(layout) do read_spec(reader, tree, spec) end
end

local function summary(kind, seen)
    local words = { kind }
    for _, name in ipairs(SUMMARY) do
        local values = seen[name] or {}
        if #values > 0 then
            words[#words + 1] = name .. "=" .. tostring(values[1]) .. (#values > 1 and (" (+%d)"):format(#values - 1) or "")
        end
    end
    if seen.published_ms then words[#words + 1] = "records=" .. #seen.published_ms end
    return table.concat(words, " ")
end

local function dissect_plain(tvb, tree)
    local kind, epoch = kinds[tvb(2, 1):uint() % HAS_SECTIONS], tvb(3, 8):le_uint64():tohex()
    topic_names[epoch] = topic_names[epoch] or {}
    local reader = { tvb = tvb, at = 3, limit = tvb:len(), topics = topic_names[epoch], seen = {} }
    add(reader, tree, "version", tvb(1, 1), UInt64(tvb(1, 1):uint()))
    add(reader, tree, "kind", tvb(2, 1))
    add(reader, tree, "is_copy", tvb(2, 1), tvb(2, 1):uint() >= COPY)
    add(reader, tree, "epoch", encodings.tag(reader))
    local is_sound, problem = pcall(function()
        read_layout(reader, tree, layouts[kind[2] or kind[1]], tvb(2, 1):uint() % COPY >= HAS_SECTIONS)
    end)
    if not is_sound or reader.at < tvb:len() then
        -- A capture that keeps only the start of each packet is no fault of the packet's.
        if tvb:len() == tvb:reported_len() then tree:add_proto_expert_info(malformed, problem or "bytes left over") end
    elseif kind[1] == "Catalog" then
        local first = reader.seen.first_topic[1]:tonumber()
        for place, name in ipairs(reader.seen.topic or {}) do reader.topics[first + place - 1] = name end
    end
    return summary(kind[1], reader.seen)
end

-- A capture on the sending host may show several datagrams as one, which the kernel has yet to cut up. They are of one
-- epoch and, but for the last, of one size.
local function segment_size(tvb)
    local bytes = tvb:raw()
    local epoch_at = bytes:find(bytes:sub(4, 11), 15, true)
    return epoch_at and bytes:sub(epoch_at - 3, epoch_at - 2) == bytes:sub(1, 2) and epoch_at - 4 or tvb:len()
end

local function dissect_sealed(tvb, tree)
    tree:add(fields.key_id, tvb(1, 3), UInt64(tvb(1, 3):uint()))
    tree:add(fields.sender_id, tvb(4, 8))
    tree:add(fields.channel, tvb(12, 2), UInt64(tvb(12, 2):uint()))
    tree:add(fields.counter, tvb(14, 4), UInt64(tvb(14, 4):uint()))
    tree:add(fields.sealed, tvb(24))
    return "Sealed key=" .. tvb(1, 3):uint()
end

local function choose(tvb, pinfo)
    if tvb:len() >= 11 and tvb(0, 2):uint() == MAGIC * 256 + VERSION and kinds[tvb(2, 1):uint() % HAS_SECTIONS] then
        return dissect_plain
    end
    if tvb:len() >= 11 and tvb(0, 3):uint() == KNOCK then return dissect_plain end
    local is_multicast = (tonumber(tostring(pinfo.dst):match("^%d+")) or 0) >= 224
    if tvb:len() >= 40 and tvb(0, 1):uint() == SEALED and (is_multicast or tvb(12, 2):uint() >= 0xfffe) then
        return dissect_sealed
    end
end

-- A process on two LANs puts this before each datagram.
local LABEL_BYTES = 24

local function is_labelled(tvb) return tvb:len() > LABEL_BYTES and tvb(0, 1):string() == "D" and tvb(1, 1):uint() < 4 end

-- Datagrams that the kernel has yet to cut up have the same addresses in their labels.
local function dissect_labelled(tvb, pinfo, root)
    local next_addresses = tvb:raw():find(tvb:raw(6, 18), LABEL_BYTES + 7, true)
    local size, summaries = next_addresses and next_addresses - 7 or tvb:len(), {}
    for at = 0, tvb:len() - LABEL_BYTES - 1, size do
        local whole = tvb(at, math.min(size, tvb:len() - at))
        local contents = whole:range(LABEL_BYTES):tvb()
        local dissect = choose(contents, pinfo)
        local supervision = contents:len() == 15 and ({ Q = "Question", A = "Answer", C = "Challenge", Y = "Confirmation" })[contents(0, 1):string()]
        if not dissect and not supervision then return 0 end
        local tree = root:add(lineside, whole)
        tree:add(fields.label_flags, whole:range(1, 1), UInt64(whole:range(1, 1):uint()))
        tree:add(fields.label_number, whole:range(2, 4), UInt64(whole:range(2, 4):uint()))
        for from = 6, 18, 6 do
            local address = tostring(whole:range(from, 4):ipv4()) .. ":" .. whole:range(from + 4, 2):uint()
            tree:add(from == 6 and fields.identity or fields.lan_address, whole:range(from, 6), address)
        end
        summaries[#summaries + 1] = supervision or dissect(contents, tree)
    end
    pinfo.cols.protocol, pinfo.cols.info = "Lineside", table.concat(summaries, "; ")
    return tvb:len()
end

local function dissect_datagram(tvb, pinfo, root)
    -- A beacon follows a label: B, and the address of its bus's first group.
    if tostring(pinfo.dst) == "224.0.0.1" and tvb:len() > 5 and tvb(0, 1):string() == "B" then tvb = tvb(5):tvb() end
    -- So does a relayed answer: R, the address and port that it is for, its part and its number. Halves are not joined.
    if tvb:len() > 12 and tvb(0, 1):string() == "R" and tvb(7, 1):uint() == 0 then tvb = tvb(12):tvb() end
    if is_labelled(tvb) then return dissect_labelled(tvb, pinfo, root) end
    local dissect = choose(tvb, pinfo)
    if not dissect then return 0 end
    pinfo.cols.protocol = "Lineside"
    local size, summaries = dissect == dissect_plain and segment_size(tvb) or tvb:len(), {}
    for at = 0, tvb:len() - 1, size do
        local segment = size == tvb:len() and tvb or tvb(at, math.min(size, tvb:len() - at)):tvb()
        if choose(segment, pinfo) then summaries[#summaries + 1] = dissect(segment, root:add(lineside, segment())) end
    end
    pinfo.cols.info = table.concat(summaries, "; ")
    return tvb:len()
end

lineside.dissector = dissect_datagram
-- Calling through lineside.dissector here can crash Wireshark, if Lua collects garbage meanwhile.
lineside:register_heuristic("udp", function(tvb, pinfo, root) return dissect_datagram(tvb, pinfo, root) > 0 end)
-- For "Decode As", where a port happens to be another protocol's.
DissectorTable.get("udp.port"):add_for_decode_as(lineside)
