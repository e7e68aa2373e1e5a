-- What happens after a fork: copies of disks run beside their originals, start a second branch of the log, and meet them.
-- ledgerlog.m stops at the first lost write, and has one process in a slot. This model goes on, and has two.
-- In exchange an election, a roll call and a seating are single steps, and any two of the three members may close
-- a roll call. Only generations tell the branches apart: no rule compares hashes, as if retention had passed every replica.
--
-- A generation runs from one opening entry to the next. A log's list names its openings, committed or not, each with the
-- index and view of the entry before it. A replica's standing is its generation, its commit index and its commit view.

const
  N: 4;                -- machines: one for each slot, and the rest for copies, which are made at any moment
  ENTRIES: 2;          -- entries appended after the founding, on all branches together
  VIEWS: ENTRIES;
  ANY_TIME: true;      -- restarts and seatings are steps of their own; if false, a voter restarts just as a stranger reaches it
  WRITES: true;
  ELECTIONS: true;
  LAST_CALL: false;    -- to save states, only the last entry is a cold start's

  -- Further events.
  --
  -- Gain: each brings its own rules under test.
  -- Off because each multiplies the number of states.
  -- Turn it on as runs.txt does, after a change to generations.
  -- Journal: journal/a-model-of-forks.md.
  STANDBYS: 0;         -- 1 adds a fourth slot, which may be swapped for a member
  WIPES: false;
  WATERMARKS: false;   -- one machine may be wiped, and still know its last commit
  HEARSAY: false;      -- a standing may take a primary's or a donor's word for a commit that the log does not hold yet
  FAILED_CALLS: false; -- a roll call may raise its caller's view and go no further
  FORGETS: false;      -- a list leaves out a cold start that never committed, once another has followed it
  SALVAGE: false;      -- needs WIPES or WATERMARKS, for the blank replicas; a copy that is salvaged is a restore drill
  EXITS: false;        -- checks on whose word a process exits; to the rest of the model an exit is a restart
  STRAYS: false;       -- demands that a copy stops for a real member that hears no primary, which no rule can give
  REPLACING: false;    -- a voter that is cut off may lose its seat to another machine, and not hear of it

  -- Mutants. Each takes one rule out, as in ledgerlog.m.
  M_ANY_LIST: false;           -- G1: a replica heeds a peer whatever its list says
  M_NO_END_INDEX: false;       -- G1: it does not check at which index its own generation ended
  M_NO_END_VIEW: false;        -- G1: nor in which view
  M_GENERATION_NOT_STORED: false; -- G1: its generation is that of its last committed entry
  M_VIEW_NOT_STORED: false;    -- G1: so is its commit view
  M_BLANK_STORES_NONE: false;  -- G1: a disk without history stores no generation
  M_IGNORES_WATERMARK: false;  -- G1: nor does it go by its watermark
  M_ANY_LOG: false;            -- G1: it follows a voter of another log than its watermark's
  M_ANY_FOUNDER: false;        -- G1: it answers the founding of another log, to which its own addresses do not lead
  M_FORKED_ANSWERS: false;     -- G1: a replica answers a caller whose list it does not admit
  M_OPEN_ENDED: false;         -- G1: or whose log ends before its standing
  M_FORKED_VETOES: false;      -- G1: a better log stops a call although the caller does not admit its list
  M_CALLER_TESTS: false;       -- G1: an answer counts only if the caller admits the answerer's list too
  M_FORGETS_COMMITS: false;    -- G1: a list leaves out such a cold start although it did commit
  M_LEAVES_PRIMARY: false;     -- G2: a voter with a working primary heeds another cold start
  M_KEEPS_CALL: false;         -- G2: a replica that joins another generation goes on with a roll call
  M_ANY_VIEW: false;           -- G2: a primary takes a higher view from any peer
  M_OWN_VIEWS_ONLY: false;     -- G2: it takes one only from its own generation
  M_DROPS_TAILS: false;        -- G3: no replaced entry is saved
  M_STOPS_UNTESTED: false;     -- G4: a primary stops for a peer that admits its list
  M_ALWAYS_STOPS: false;       -- G4: it stops whichever side left the shared generation first
  M_RESTARTED_STOPS: false;    -- G4: it stops whenever it has left the shared generation
  M_TIE_GOES_ON: false;        -- G4: both sides go on if they left at the same point
  M_TIE_STOPS_BOTH: false;     -- G4: both stop there, although only one has taken writes
  M_TIE_BESIDE_IDLE: false;    -- G4: a side goes on there if the other has taken no writes
  M_TIE_WITH_WRITES: false;    -- G4: or if it has taken writes itself
  M_STALE_LIST: false;         -- G4: it stops for a peer whose list lacks that peer's own generation
  M_STOPS_FOR_STRAYS: false;   -- G4: a primary stops for one replica of another branch, although that side is not serving
  M_PRIMARIES_ONLY: false;     -- G4: only a primary speaks for its side, and only a primary listens
  M_LEFT_OUT_GIVES_WAY: false; -- G5: a replica sets its data aside for a cold start that went without its slot
  M_ABSENT_GIVES_WAY: false;   -- G5: the same, but only if it has heard no primary of its own since that cold start
  M_UNSEATED_GIVES_WAY: false; -- G5: a disk that was never seated starts its copy again, from another branch
  M_ANY_REMOVAL: false;        -- G6: a replica exits on any branch's word that its slot has been removed
  M_REMOVAL_IN_GENERATION: false; -- G6: it does so only if it knows the generation that the peer names
  M_REMOVAL_MID_COPY: false;   -- G6: a peer gives that word before its commits have reached its own generation
  M_ANY_TAKEN: false;          -- G6: a process exits on any branch's word that its slot is taken
  M_EXIT_IGNORES_WATERMARK: false; -- G6: in both cases it goes by its standing alone
  M_VOTER_STAYS: false;        -- G6: a process that calls itself a voter ignores that its slot is taken
  M_ONLY_PRIMARY_TELLS: false; -- G6: no follower says that the primary's slot is taken
  M_KEEPS_STANDING: false;     -- salvage: the disk keeps its standing

type
  Id: 0..ENTRIES;      -- an entry, and the log that ends there; a generation is named by its opening entry
  View: 0..VIEWS;
  Slot: scalarset(N);  -- a machine; search.c needs this name
  Place: 0..3;         -- the slot in which a machine runs
  Kind: enum { Plain, ColdStart };

var
  log: array [Id] of record
    parent, index, generation: Id; view: View; kind: Kind;
    standby: Place;                       -- the slot that is not a member
    seated: array [Place] of boolean;     -- by this cold start; only for the mutants of G5
    committed: boolean;                   -- ghost: by a primary of that generation
    drill: boolean;                       -- ghost: a copy founded this log
  end;
  last: Id;
  rep: array [Slot] of record
    slot: Place; present: boolean;
    view: View; head, commit, logId: Id; history: boolean; -- its disk
    generation, commitIndex: Id; commitView: View;         -- its standing; a restart may forget the index
    voter, leads: boolean;                                 -- its memory
    ousted: boolean;                                       -- it calls itself a voter, but another machine has its seat
    copy: boolean;                                         -- no original has its address; only with SALVAGE and WATERMARKS
    seat: Id;                                              -- its memory: the opening that seats it, until that commits
    counted: Id;                                           -- ghost: a commit rested on its copy of this log
    left: Id;                                              -- the commit that it has given up; a ghost, unless WATERMARKS
    heard: Id;                                             -- only for M_ABSENT_GIVES_WAY: `last`, when it last heard a primary
  end;

------------------------------------------------------------------------------ logs

function Within(a: Id; b: Id): boolean; -- log b passes through a
var x: Id;
begin
  x := b;
  while x > a do x := log[x].parent; end;
  return x = a;
end;

function Agree(a: Id; b: Id): boolean; begin return Within(a, b) | Within(b, a); end;

function Beats(a: Id; b: Id): boolean;
begin
  if log[a].view != log[b].view then return log[a].view > log[b].view; end;
  return log[a].index > log[b].index;
end;

function Previous(generation: Id): Id; begin return log[log[generation].parent].generation; end;

function Forgotten(h: Id; generation: Id): boolean; -- lineage/list.go Thinned
begin
  return FORGETS & log[generation].kind = ColdStart & (!log[generation].committed | M_FORGETS_COMMITS)
    & exists e: Id do log[e].parent = generation & log[e].kind = ColdStart & Within(e, h) end;
end;

function Lists(h: Id; generation: Id): boolean; begin return Within(generation, h) & !Forgotten(h, generation); end;

function Successor(h: Id; generation: Id): Id; -- the opening that ends a generation in log h, or 0
var opening, successor: Id;
begin
  opening := log[h].generation; successor := 0;
  while opening > generation do successor := opening; opening := Previous(opening); end;
  if opening = generation then return successor; end;
  return 0;
end;

function Shared(a: Id; b: Id): Id; -- the last generation that both logs list
var generation: Id;
begin
  generation := log[a].generation;
  while !Lists(b, generation) | Forgotten(a, generation) do generation := Previous(generation); end;
  return generation;
end;

function Latest(): Id; -- ghost: the last entry that was made, of those that have committed
var e: Id;
begin
  e := last;
  while !log[e].committed do e := e - 1; end;
  return e;
end;

function Forked(): boolean; begin return exists e: Id do log[e].committed & !Within(e, Latest()) end; end;

------------------------------------------------------------------------------ quorums

function Empty(m: Slot): boolean; begin return !rep[m].history & rep[m].head = 0; end;

function Marked(m: Slot): boolean; begin return WATERMARKS & rep[m].left > 0; end; -- its watermark names the first log

-- Whether p accepts m's messages. G1: a blank replica accepts those of any log, unless it has a watermark.
function Peers(m: Slot; p: Slot): boolean;
begin
  return rep[m].present & rep[p].present & rep[m].slot != rep[p].slot
    & (rep[m].logId = rep[p].logId | Empty(p) & (!Marked(p) | M_ANY_LOG));
end;

function ListsRoster(m: Slot; e: Id): boolean; begin return e >= rep[m].commit & Within(e, rep[m].head); end;

function Quorum(m: Slot; p: Slot): boolean; -- of every roster that m lists
begin
  return Peers(m, p) & (STANDBYS = 0
    | forall e: Id do !ListsRoster(m, e) | log[e].standby != rep[m].slot & log[e].standby != rep[p].slot end);
end;

function Together(m: Slot; p: Slot): boolean; -- one roster seats both
begin return rep[m].voter & rep[p].voter & log[rep[m].head].generation = log[rep[p].head].generation & (m = p | Peers(m, p)); end;

function Follows(m: Slot; p: Slot): boolean; begin return rep[p].leads & rep[m].view = rep[p].view & Together(m, p); end;

function Working(p: Slot): boolean; -- it is a primary that a quorum follows
begin return rep[p].leads & exists m: Slot do Follows(m, p) & Quorum(p, m) end; end;

function InTouch(m: Slot): boolean; -- it is a voter with a working primary
begin return ANY_TIME & rep[m].voter & exists p: Slot do Follows(m, p) & Working(p) end; end;

------------------------------------------------------------------------------ the rules

function Reaches(e: Id; m: Slot): boolean; -- log e ends at or beyond m's standing
begin return (log[e].index >= rep[m].commitIndex | M_NO_END_INDEX) & (log[e].view >= rep[m].commitView | M_NO_END_VIEW); end;

-- G1. A replica heeds a primary, candidate, caller or donor only if it admits that peer's list.
function Admits(m: Slot; h: Id): boolean;
var successor: Id;
begin
  if M_ANY_LIST then return true; end;
  successor := Successor(h, rep[m].generation);
  return Lists(h, rep[m].generation) & (successor = 0 | Reaches(log[successor].parent, m));
end;

function AdmitsEntry(e: Id; h: Id): boolean; -- log h admits the standing of one who relies on entry e
var successor: Id;
begin
  successor := Successor(h, log[e].generation);
  return Lists(h, log[e].generation)
    & (successor = 0 | log[log[successor].parent].index >= log[e].index & log[log[successor].parent].view >= log[e].view);
end;

-- G1 for a disk without history. The list must also admit the commit that its watermark names.
function AdmitsWatermark(m: Slot; h: Id): boolean;
begin return !WATERMARKS | rep[m].history | rep[m].logId != 0 | M_IGNORES_WATERMARK | AdmitsEntry(rep[m].left, h); end;

-- G1. A real restore leaves the watermarks in place, so a blank replica must answer another log's founding. But its own polls must have found that log.
function AnswersFounder(m: Slot; founder: Slot): boolean; begin return !Marked(m) | rep[m].copy = rep[founder].copy | M_ANY_FOUNDER; end;

-- G1 in a roll call. An answer counts if its sender would admit the caller's list, with the new opening at its end.
-- The caller tests a peer's list only to see whether a better log stops the call.
function Answers(m: Slot; caller: Slot): boolean;
var h: Id;
begin
  h := rep[caller].head;
  if M_FORKED_ANSWERS then return true; end;
  return Admits(m, h) & AdmitsWatermark(m, h) & (Reaches(h, m) | M_OPEN_ENDED) & (Admits(caller, rep[m].head) | !M_CALLER_TESTS);
end;

function Vetoes(m: Slot; caller: Slot): boolean;
begin return Beats(rep[m].head, rep[caller].head) & (Admits(caller, rep[m].head) | M_FORKED_VETOES); end;

-- G2. A voter with a working primary takes nothing from another cold start.
function SameColdStart(m: Slot; h: Id): boolean;
begin return log[h].generation = log[rep[m].head].generation; end;

function Heeds(m: Slot; h: Id): boolean;
begin return Admits(m, h) & AdmitsWatermark(m, h) & (SameColdStart(m, h) | !InTouch(m) | M_LEAVES_PRIMARY); end;

-- G2. But a primary takes a higher view from any peer that admits its list, since that peer could otherwise never follow it.
function TakesView(p: Slot; m: Slot): boolean;
begin return (Admits(m, rep[p].head) | M_ANY_VIEW) & (rep[m].generation = rep[p].generation | !M_OWN_VIEWS_ONLY); end;

-- G3. A replica saves the entries that it drops, if its last entry and the sender's are of different generations.
function SavesTail(m: Slot; h: Id): boolean;
begin return log[rep[m].head].generation != log[h].generation & !M_DROPS_TAILS; end;

function LastWrite(m: Slot): Id; -- the last committed entry that is no view's first and no swap
var e: Id;
begin
  e := rep[m].commit;
  while e > 0 & (log[e].kind != Plain | log[e].view != log[log[e].parent].view | log[e].standby != log[log[e].parent].standby) do
    e := log[e].parent;
  end;
  return e;
end;

function WroteBeyond(m: Slot; h: Id): boolean; begin return !AdmitsEntry(LastWrite(m), h); end; -- m knows of a write that log h cannot take

function GoesOnAtATie(own: boolean; other: boolean): boolean; -- by whether each side has taken writes
begin return (own | M_TIE_BESIDE_IDLE) & (!other | M_TIE_WITH_WRITES) & !M_TIE_STOPS_BOTH | M_TIE_GOES_ON; end;

-- lineage/branch.go YieldsTo: p's log left the generation that it shares with m's, and m's did not leave it earlier.
-- The judge is the voter that has heard m, and may know of fewer commits than its primary.
function YieldsTo(p: Slot; judge: Slot; m: Slot): boolean;
var a, b, shared, ours, theirs: Id;
begin
  a := rep[p].head; b := rep[m].head;
  shared := Shared(a, b); ours := Successor(a, shared); theirs := Successor(b, shared);
  if ours = 0 then return false; end;
  if theirs = 0 | M_RESTARTED_STOPS then return true; end;
  return Beats(log[theirs].parent, log[ours].parent)
    | !Beats(log[ours].parent, log[theirs].parent) & !GoesOnAtATie(WroteBeyond(judge, b), WroteBeyond(m, a));
end;

-- G4. Whether primary p refuses writes and current reads on a report from m, which speaks for its side only if its log
-- has reached its generation.
function StopsFor(p: Slot; judge: Slot; m: Slot): boolean;
begin
  if rep[p].logId != rep[m].logId | !Admits(m, rep[m].head) & !M_STALE_LIST then return false; end;
  return (!Admits(m, rep[p].head) | M_STOPS_UNTESTED) & (YieldsTo(p, judge, m) | M_ALWAYS_STOPS);
end;

-- G4. Two primaries may hold the same slot, and so have no link. Every voter reports, and tells its primary what it hears.
function StopsForSideOf(p: Slot; q: Slot): boolean;
begin
  return exists a: Slot do exists b: Slot do
    Follows(a, p) & Follows(b, q) & Peers(b, a) & (a = p & b = q | !M_PRIMARIES_ONLY) & StopsFor(p, a, b)
  end end;
end;

function StopsForStray(p: Slot; m: Slot): boolean; begin return M_STOPS_FOR_STRAYS & Peers(m, p) & StopsFor(p, p, m); end;

-- G5. No replica leaves its branch by itself. An operator's `ledgerlog set-aside` is a wipe here.
-- The mutants are rules that were tried, by which a replica gives way to a working primary's log h.
function GivesWay(m: Slot; h: Id): boolean;
var opening: Id;
begin
  if !rep[m].history then return M_UNSEATED_GIVES_WAY; end;
  opening := Successor(h, Shared(rep[m].head, h));
  return (M_LEFT_OUT_GIVES_WAY | M_ABSENT_GIVES_WAY & !rep[m].voter & rep[m].heard < opening)
    & log[opening].kind = ColdStart & !log[opening].seated[rep[m].slot] & Admits(m, rep[m].head) & !InTouch(m);
end;

-- G6. A process exits only on the word of its own branch. The evidence of a removal carries the list of the peer's commits.
function BelievesRemoval(m: Slot; p: Slot): boolean; -- removal.go OnRemoval
begin
  if M_REMOVAL_IN_GENERATION then return Lists(rep[m].head, log[rep[p].commit].generation); end;
  if !Admits(p, rep[p].commit) & !M_REMOVAL_MID_COPY then return false; end; -- a peer that is still copying gives none
  return Admits(m, rep[p].commit) & (AdmitsWatermark(m, rep[p].commit) | M_EXIT_IGNORES_WATERMARK) | M_ANY_REMOVAL;
end;

function BelievesTaken(m: Slot; w: Slot): boolean; -- poll.go onReport, recovery.go stopIfSlotTaken
begin
  return Peers(w, m) & !InTouch(m) & (!rep[m].ousted | !M_VOTER_STAYS)
    & (Admits(m, rep[w].head) | M_ANY_TAKEN) & (AdmitsWatermark(m, rep[w].head) | M_EXIT_IGNORES_WATERMARK);
end;

-- G6. Whether m exits because working primary p has another process in m's slot. (seats.go taken)
-- A primary without a quorum resigns long before its reports have lasted for Tuning.Taken.
function ExitsFor(m: Slot; p: Slot): boolean;
begin
  if rep[m].slot = rep[p].slot then
    return m != p & !M_ONLY_PRIMARY_TELLS & exists w: Slot do Follows(w, p) & BelievesTaken(m, w) end;
  end;
  return BelievesTaken(m, p) & exists holder: Slot do holder != m & rep[holder].slot = rep[m].slot & Follows(holder, p) end;
end;

------------------------------------------------------------------------------ one machine

procedure StepDown(m: Slot); begin rep[m].leads := false; rep[m].seat := 0; end;

procedure Hear(m: Slot); begin if M_ABSENT_GIVES_WAY then rep[m].heard := last; end; end;

procedure Restart(m: Slot); begin if rep[m].voter then Hear(m); end; StepDown(m); rep[m].voter := false; rep[m].ousted := false; end;

procedure EnterView(m: Slot; v: View); begin if v > rep[m].view then StepDown(m); rep[m].view := v; end; end;

procedure Wipe(m: Slot);
begin
  Restart(m);
  rep[m].view := 0; rep[m].head := 0; rep[m].logId := 0; rep[m].history := false; rep[m].counted := 0;
  rep[m].generation := 0; rep[m].commit := 0; rep[m].commitIndex := 0; rep[m].commitView := 0;
end;

procedure Append(p: Slot; kind: Kind);
begin
  last := last + 1;
  log[last] := log[rep[p].head];
  log[last].parent := rep[p].head; log[last].index := log[last].index + 1; log[last].view := rep[p].view;
  log[last].kind := kind; log[last].committed := false;
  for s: Place do log[last].seated[s] := false; end;
  if kind = ColdStart then log[last].generation := last; end;
  rep[p].head := last;
end;

function MayLead(p: Slot; q: Slot): boolean;
begin return last < ENTRIES & rep[p].view < VIEWS & rep[q].view < VIEWS & Admits(p, rep[p].head); end;

procedure Lead(p: Slot; q: Slot; kind: Kind);
begin
  EnterView(p, rep[q].view); EnterView(p, rep[p].view + 1); EnterView(q, rep[p].view);
  rep[p].leads := true; Append(p, kind);
end;

procedure CloseRollCall(p: Slot; q: Slot);
begin
  Restart(p); Restart(q); Lead(p, q, ColdStart);
  rep[p].seat := last; rep[q].seat := last;
  if M_LEFT_OUT_GIVES_WAY | M_ABSENT_GIVES_WAY then log[last].seated[rep[p].slot] := true; log[last].seated[rep[q].slot] := true; end;
end;

-- G2. To join another generation ends a roll call, and to join another cold start ends a vote.
procedure Join(m: Slot; h: Id);
begin
  if rep[m].voter & !SameColdStart(m, h) then
    assert !InTouch(m) "DISPLACED: a stranger took a voter from a working primary";
    Restart(m);
  elsif !rep[m].voter & log[h].generation != rep[m].generation & log[h].generation != rep[m].seat & !M_KEEPS_CALL then
    StepDown(m);
  end;
end;

procedure Replace(m: Slot; e: Id; h: Id); -- machine m's log becomes e, which is part of log h
begin
  assert Within(rep[m].commit, e) "OVERWRITTEN: a replica replaced an entry that it had committed";
  if !Within(rep[m].counted, e) then
    assert SavesTail(m, h) "DROPPED: an acknowledged entry was not saved";
    rep[m].counted := 0;
  end;
  if rep[m].voter & log[e].generation != log[rep[m].head].generation then Restart(m); end; -- the roster does not seat it
  if rep[m].leads then StepDown(m); end;
  rep[m].head := e;
end;

procedure Learn(m: Slot; e: Id; generation: Id; v: View); -- a standing only rises
begin
  if e > rep[m].commit then rep[m].commit := e; end;
  if log[e].index > rep[m].commitIndex then rep[m].commitIndex := log[e].index; end;
  if generation > rep[m].generation then rep[m].generation := generation; end;
  if v > rep[m].commitView then rep[m].commitView := v; end;
  if M_GENERATION_NOT_STORED | M_BLANK_STORES_NONE & !rep[m].history then rep[m].generation := log[rep[m].commit].generation; end;
  if M_GENERATION_NOT_STORED | M_VIEW_NOT_STORED then rep[m].commitView := log[rep[m].commit].view; end;
end;

-- Machine m takes log e from peer p, whose list is that of log h. It stores p's standing, up to what it was given.
procedure Take(m: Slot; p: Slot; e: Id; h: Id);
begin
  Join(m, h); Hear(m);
  if !Within(e, rep[m].head) then Replace(m, e, h); end;
  rep[m].logId := rep[p].logId;
  if Within(e, rep[p].commit) then Learn(m, e, rep[p].generation, rep[p].commitView);
  else Learn(m, rep[p].commit, rep[p].generation, rep[p].commitView); end;
end;

procedure Commit(p: Slot; q: Slot);
var h: Id;
begin
  h := rep[p].head;
  for e: Id do
    if e <= last & log[e].generation = log[h].generation then
      if Within(e, h) then log[e].committed := true; end;
      assert !log[e].committed | Agree(e, h) "FORKED: two commits contradict each other with no cold start between them";
    end;
  end;
  Learn(p, h, log[h].generation, log[h].view); rep[p].counted := h; rep[q].counted := h;
end;

------------------------------------------------------------------------------ steps

startstate "founded"
var i: 0..N;
begin
  last := 0; i := 0;
  for e: Id do
    log[e].parent := 0; log[e].index := 0; log[e].generation := 0; log[e].view := 0; log[e].kind := Plain;
    log[e].standby := 3; log[e].committed := e = 0; log[e].drill := false;
    for s: Place do log[e].seated[s] := false; end;
  end;
  for m: Slot do
    rep[m].voter := false; rep[m].copy := false; Wipe(m);
    rep[m].slot := i % (3 + STANDBYS); rep[m].present := i < 3 + STANDBYS; rep[m].left := 0; rep[m].heard := 0;
    rep[m].history := rep[m].present; rep[m].voter := rep[m].present; rep[m].leads := i = 0;
    i := i + 1;
  end;
end;

ruleset r: Slot do
  rule "write" WRITES & rep[r].leads & rep[r].voter & last < ENTRIES ==> begin Append(r, Plain); end;

  rule "restart" ANY_TIME & rep[r].voter ==> begin Restart(r); end;

  rule "forget a commit index" rep[r].commitIndex > log[rep[r].commit].index ==>
  begin Restart(r); rep[r].commitIndex := log[rep[r].commit].index; end;

  rule "wipe" WIPES & rep[r].present ==> begin Wipe(r); end;

  rule "wipe all but the watermark"
    WATERMARKS & rep[r].voter & rep[r].commit > 0 & rep[r].logId = 0 & forall m: Slot do rep[m].left = 0 end ==>
  begin rep[r].left := rep[r].commit; Wipe(r); end;

  rule "call in vain" FAILED_CALLS & rep[r].history & !InTouch(r) & rep[r].view < VIEWS ==>
  begin Restart(r); EnterView(r, rep[r].view + 1); end;

  ruleset q: Slot do
    rule "is copied to" rep[r].present & !rep[q].present ==>
    begin rep[q] := rep[r]; Restart(q); rep[q].counted := 0; rep[q].copy := SALVAGE & WATERMARKS; end;

    rule "sends its log to" rep[r].leads & Peers(r, q) & rep[r].view >= rep[q].view & Heeds(q, rep[r].head) ==>
    begin Take(q, r, rep[r].head, rep[r].head); EnterView(q, rep[r].view); end;

    ruleset e: Id do
      rule "donates committed entries to" -- a donor has committed the opening of its own generation
        log[e].index > log[rep[q].commit].index & Peers(r, q) & Within(e, rep[r].commit)
        & log[rep[r].commit].generation = rep[r].generation & Heeds(q, rep[r].commit) ==>
      begin Take(q, r, e, rep[r].commit); EnterView(q, rep[r].commitView); end;
    end;

    rule "tells its standing to"
      HEARSAY & Peers(r, q) & Admits(r, rep[r].head) & Heeds(q, rep[r].head) ==>
    begin
      Join(q, rep[r].head); Learn(q, 0, rep[r].generation, rep[r].commitView); EnterView(q, rep[r].commitView);
      if rep[r].commitIndex > rep[q].commitIndex then rep[q].commitIndex := rep[r].commitIndex; end;
      rep[q].logId := rep[r].logId;
    end;

    rule "commits with"
      Follows(q, r) & Quorum(r, q) & rep[q].head = rep[r].head & rep[r].commit != rep[r].head
      & Admits(r, rep[r].head) & Admits(q, rep[r].head) ==>
    begin Commit(r, q); end;

    rule "is elected by"
      ELECTIONS & Together(r, q) & Quorum(r, q) & MayLead(r, q) & Admits(q, rep[r].head) & !Beats(rep[q].head, rep[r].head) ==>
    begin Lead(r, q, Plain); end;

    rule "takes a higher view from" FAILED_CALLS & rep[r].leads & Peers(q, r) & rep[q].view > rep[r].view & TakesView(r, q) ==>
    begin
      assert Agree(rep[q].commit, rep[r].head) | log[rep[q].commit].generation = log[rep[r].head].generation
        "DEPOSED: a replica of another branch made a primary resign";
      EnterView(r, rep[q].view);
    end;

    rule "seats"
      ANY_TIME & Working(r) & Peers(r, q) & rep[q].view = rep[r].view & rep[q].head = rep[r].head
      & AdmitsWatermark(q, rep[r].head)
      & rep[q].generation = rep[r].generation & !exists m: Slot do rep[m].slot = rep[q].slot & Together(m, r) end ==>
    begin StepDown(q); rep[q].voter := true; rep[q].ousted := false; rep[q].history := true; end;

    rule "vacates the seat of"
      REPLACING & rep[r].leads & Peers(r, q) & Together(q, r) & exists m: Slot do m != q & Follows(m, r) & Quorum(r, m) end ==>
    begin Restart(q); rep[q].ousted := true; end;

    rule "swaps for the standby"
      STANDBYS > 0 & rep[r].leads & rep[r].commit = rep[r].head & last < ENTRIES & Peers(r, q)
      & rep[q].slot != log[rep[r].head].standby
      & exists m: Slot do rep[m].slot = log[rep[r].head].standby & Follows(m, r) end ==>
    begin Append(r, Plain); log[last].standby := rep[q].slot; end;

    rule "closes a roll call with"
      MayLead(r, q) & (!LAST_CALL | last = ENTRIES - 1) & rep[r].history & rep[q].history & Quorum(r, q)
      & !InTouch(r) & !InTouch(q) & Answers(r, r) & Answers(q, r) & !Vetoes(q, r) ==>
    begin
      assert Within(rep[q].commit, rep[r].head) "ENLISTED: a replica answered another branch's roll call";
      CloseRollCall(r, q);
    end;

    rule "commits the opening with" -- q votes, although its disk may not show the commit
      rep[r].leads & rep[r].seat > 0 & Peers(r, q) & rep[q].seat = rep[r].seat & rep[q].head = rep[r].seat ==>
    begin
      Commit(r, q);
      rep[r].voter := true; rep[q].voter := true; rep[q].history := true; rep[r].seat := 0; rep[q].seat := 0;
    end;

    rule "gives way to"
      rep[q].leads & GivesWay(r, rep[q].head) & Working(q) & Peers(q, r) & !Admits(r, rep[q].head) & !Admits(q, rep[r].head) ==>
    begin rep[r].left := rep[r].commit; Wipe(r); end;

    rule "is salvaged and founded with" -- all of its log counts as committed, under a new log id
      SALVAGE & last < ENTRIES & rep[r].view < VIEWS & rep[r].history & Empty(q) & Quorum(r, q) & AnswersFounder(q, r) ==>
    begin
      rep[r].commit := rep[r].head; rep[r].commitIndex := log[rep[r].head].index;
      if !M_KEEPS_STANDING then rep[r].generation := log[rep[r].head].generation; rep[r].commitView := log[rep[r].head].view; end;
      rep[q].view := 0; CloseRollCall(r, q); rep[r].logId := last; log[last].drill := rep[r].copy;
      if Marked(q) then rep[q].logId := last; end;
      assert Admits(r, rep[r].head) "REFUSED: a salvaged disk does not admit its own log";
    end;
  end;
end;

------------------------------------------------------------------------------ invariants

function Current(p: Slot): boolean; -- it holds all that has committed
begin return rep[p].present & Within(Latest(), rep[p].head) & Within(rep[p].logId, Latest()); end;

function HoldsStanding(p: Slot): boolean; -- its log has reached the generation and the view of its standing
begin return log[rep[p].commit].generation = rep[p].generation & log[rep[p].commit].view = rep[p].commitView; end;

-- Ghost: m's branch began with a cold start that lost a write, and that write is within a commit.
function Lost(m: Slot; commit: Id): boolean;
begin
  return exists start: Id do
    log[start].kind = ColdStart & (Within(start, rep[m].head) | Within(start, rep[m].generation)) & exists e: Id do
      log[e].committed & log[e].generation = log[log[start].parent].generation & Within(e, commit) & !Within(e, start)
    end
  end;
end;

function CopyOf(m: Slot; p: Slot): boolean; begin return Lost(m, rep[p].commit); end; -- so p's is the real cluster

function Knows(m: Slot): Id; -- the last commit that its disk or its watermark names
begin
  if Marked(m) & !rep[m].history & rep[m].logId = 0 & rep[m].left > rep[m].commit then return rep[m].left; end;
  return rep[m].commit;
end;

function Tied(p: Slot; q: Slot): boolean; -- the two logs left their shared generation at one entry
var ours, theirs: Id;
begin
  ours := Successor(rep[p].head, Shared(rep[p].head, rep[q].head)); theirs := Successor(rep[q].head, Shared(rep[p].head, rep[q].head));
  return ours > 0 & theirs > 0 & log[ours].parent = log[theirs].parent;
end;

invariant "REFUSED: a replica cannot rejoin although the log has not forked"
  Forked() | forall p: Slot do !Current(p) | !Working(p) | forall m: Slot do
    !Peers(p, m) | Admits(m, rep[p].head) & (!Follows(m, p) | Heeds(m, rep[p].head)) & (rep[m].view <= rep[p].view | TakesView(p, m))
  end end;

invariant "SILENCED: an answer to a roll call does not count although the log has not forked"
  Forked() | forall p: Slot do !Current(p) | forall m: Slot do
    !Peers(p, m) | Answers(m, p)
  end end;

invariant "VETOED: a log that lacks the caller's commit stops a roll call"
  forall p: Slot do !HoldsStanding(p) | forall m: Slot do
    !Peers(m, p) | !Vetoes(m, p) | Within(rep[p].commit, rep[m].head)
  end end;

-- The next two take a report from any machine, since its sender need only have heard a primary, and may have done so long ago.
invariant "HALTED: a primary stops although the log has not forked"
  Forked() | forall p: Slot do !Current(p) | !Working(p) | forall m: Slot do !StopsFor(p, p, m) end end;

invariant "HALTED: a copy stops the real cluster"
  forall p: Slot do !Working(p) | forall m: Slot do !CopyOf(m, p) | !StopsFor(p, p, m) end end;

invariant "HALTED: at a tie, a side without writes stops the side that has them"
  forall p: Slot do !Working(p) | forall q: Slot do
    !Working(q) | !Tied(p, q) | Within(LastWrite(p), rep[q].head) | !Within(LastWrite(q), rep[p].head) | !StopsFor(p, p, q)
  end end;

invariant "HALTED: one replica of a lost branch stops the only side that has voters"
  !M_STOPS_FOR_STRAYS | forall p: Slot do
    !Working(p) | exists m: Slot do rep[m].voter & !Together(m, p) end | forall m: Slot do !StopsForStray(p, m) end
  end;

invariant "SPLIT: a copy goes on beside the real cluster, although it hears a real member"
  !STRAYS | forall p: Slot do !Working(p) | forall q: Slot do !Working(q) | !CopyOf(p, q) | forall m: Slot do
    !Peers(m, p) | rep[m].voter | !CopyOf(p, m) | StopsForStray(p, m)
  end end end;

invariant "EXPELLED: a removal on another branch stops a replica"
  !EXITS | forall p: Slot do forall m: Slot do
    Agree(Knows(m), rep[p].commit) | !Peers(p, m) | !Lost(p, Knows(m)) | !BelievesRemoval(m, p)
  end end;

invariant "EXPELLED: a process exits because its slot is taken in a copy"
  !EXITS | forall p: Slot do !Working(p) | forall m: Slot do !ExitsFor(m, p) | !Lost(p, Knows(m)) end end;

invariant "LINGERS: a replica would not believe its removal although the log has not forked"
  !EXITS | Forked() | forall p: Slot do rep[p].commit != Latest() | rep[p].logId != 0 | forall m: Slot do
    !Peers(p, m) | BelievesRemoval(m, p)
  end end;

invariant "LINGERS: a voter that has been replaced does not exit although the log has not forked"
  !REPLACING | Forked() | forall p: Slot do !Current(p) | !Working(p) | forall m: Slot do
    !rep[m].ousted | ExitsFor(m, p) | !exists holder: Slot do rep[holder].slot = rep[m].slot & Follows(holder, p) end
  end end;

invariant "DEFECTED: a live machine that has a watermark has joined a restore drill"
  !SALVAGE | forall m: Slot do !Marked(m) | rep[m].copy | !log[rep[m].logId].drill end;

invariant "DEFECTED: a replica serves a copy, while the branch that it has left goes on"
  forall m: Slot do rep[m].left = 0 | rep[m].logId != 0 | !InTouch(m) | Within(rep[m].left, rep[m].head) | forall p: Slot do
    !Working(p) | !Within(rep[m].left, rep[p].commit) | !CopyOf(m, p)
  end end;

invariant "DEFECTED: a replica votes in a log that lacks the commit in its watermark"
  !WATERMARKS | forall m: Slot do !rep[m].voter | rep[m].logId != 0 | Within(rep[m].left, rep[m].head) end;

invariant "SPLIT: two primaries whose commits contradict each other both go on"
  forall p: Slot do !Working(p) | forall q: Slot do
    !Working(q) | Agree(rep[p].commit, rep[q].commit) | rep[p].logId != rep[q].logId
    | StopsForSideOf(p, q) | StopsForSideOf(q, p)
  end end;
