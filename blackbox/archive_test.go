package main

import (
	"slices"
	"testing"
	"time"
)

func TestAPartysPaymentIsNotSentAgainByAnotherCallerAfterARestore(t *testing.T) {
	plain := pay("x", 0, 1, 60)
	l := &load{Record: &Record{Calls: []Call{
		{Kind: write, Caller: "write", Op: plain, Answer: answered, Position: 1},
		{Kind: write, Caller: bankName(1), Op: pay("y", 0, 1, 60), Answer: answered, Position: 2},
	}}}
	if kept := l.forgetAfter(2, time.Minute); !slices.Equal(kept, []Op{plain}) {
		t.Errorf("these are sent again: %+v", kept)
	}
}
