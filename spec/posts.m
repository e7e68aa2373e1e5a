-- The judgement of one post. A post that reaches the cluster after its hold's deadline must not be proposed as in time,
-- although any F members' clocks may be slow, or may have stood still, and although any message may be of any age.
--
-- Slot 0 is the primary. A gateway marks each batch that it sends with its process and a serial number, and shows that
-- mark to the primary and to some witnesses. A witness repeats the mark to the primary. Each such message has a
-- reading of its sender's clock. The primary may also ask the members itself, once it has the post.

const
  N: 5;
  F: 2;
  GATEWAY: 1;          -- the slot at which the post arrives; 0 is the primary itself
  SERIALS: 2;          -- batches that one process of the gateway sends

  -- Mutants. Each takes one rule out, as in ledgerlog.m.
  M_ANY_SERIAL: false;    -- clock/question.go covers: the mark of an earlier batch answers for the post
  M_ANY_PROCESS: false;   -- the same: so does a mark of the gateway's earlier process
  M_F_SUFFICE: false;     -- clock/question.go Latest: F clocks are enough

type
  Slot: 0..N-1;
  Process: 0..1;
  Serial: 1..SERIALS;

var
  overdue: boolean;                    -- the deadline has passed
  slow: array[Slot] of boolean;        -- this clock never shows that
  process: Process;                    -- of the gateway
  sent: array[Process] of 0..SERIALS;  -- the last serial of each process
  -- The slot has shown this mark with a reading from before the deadline. The primary may get that message at any time.
  -- Readings from after the deadline only make the primary refuse, so they are left out.
  early: array[Slot] of array[Process] of array[Serial] of boolean;
  answered: array[Slot] of boolean;    -- the same, for the primary's own question
  post: record arrived, late: boolean; process: Process; serial: 0..SERIALS; end;

function ShowsEarly(s: Slot): boolean; begin return !overdue | slow[s]; end;

function SlowClocks(): 0..N;
var c: 0..N;
begin
  c := 0;
  for s: Slot do if slow[s] then c := c + 1; end; end;
  return c;
end;

function Covers(p: Process; n: Serial): boolean;
begin return (p = post.process | M_ANY_PROCESS) & (n >= post.serial | M_ANY_SERIAL); end;

-- sequencer/posts.go mayBeOverdue. The primary reads its own clock as it judges.
function InTime(): boolean;
var c: 0..N;
begin
  c := 0;
  for s: Slot do
    if s = 0 & ShowsEarly(s) | s != 0 & (answered[s] | exists p: Process do exists n: Serial do early[s][p][n] & Covers(p, n) end end) then
      c := c + 1;
    end;
  end;
  return c > F | M_F_SUFFICE & c = F;
end;

startstate begin
  overdue := false; process := 0;
  post.arrived := false; post.late := false; post.process := 0; post.serial := 0;
  for p: Process do sent[p] := 0; end;
  for s: Slot do
    slow[s] := false; answered[s] := false;
    for p: Process do for n: Serial do early[s][p][n] := false; end; end;
  end;
end;

rule "the deadline passes" !overdue ==> begin overdue := true; end;

rule "the gateway restarts" process = 0 ==> begin process := 1; end;

-- replica/witness.go showMark
rule "the gateway sends a batch" sent[process] < SERIALS ==> begin
  sent[process] := sent[process] + 1;
  early[GATEWAY][process][sent[process]] := ShowsEarly(GATEWAY);
end;

-- It goes in the gateway's next batch.
rule "the post arrives" !post.arrived & sent[process] < SERIALS ==> begin
  post.arrived := true; post.late := overdue; post.process := process; post.serial := sent[process] + 1;
end;

ruleset s: Slot do
  rule "a clock falls behind" overdue & !slow[s] & SlowClocks() < F ==> begin slow[s] := true; end;

  -- replica/witness.go onMark
  ruleset p: Process; n: Serial do
    rule "a witness repeats a mark" s != 0 & s != GATEWAY & n <= sent[p] & ShowsEarly(s) ==> begin early[s][p][n] := true; end;
  end;

  -- replica/clock.go echoIn
  rule "a member answers the primary" s != 0 & post.arrived & sent[post.process] >= post.serial & ShowsEarly(s) ==> begin answered[s] := true; end;
end;

invariant "OVERDUE: a post that arrived after its deadline is judged to be in time"
  !(post.late & InTime());
