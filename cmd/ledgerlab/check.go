package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/ledgerlog/ledgerlog/internal/testing/checker"
)

type checkVerb struct {
	History string `arg:"" type:"existingdir" help:"The directory that a run, or 'ledgerlog bench --history', recorded."`
	JSON    bool   `help:"Print the report as one JSON object."`
}

func (v *checkVerb) Run() error {
	report, err := checker.Check(v.History)
	if err != nil {
		return err
	}
	if !v.JSON {
		report.Print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if len(report.Violations) > 0 {
		return errors.New("the recording breaks a promise")
	}
	return nil
}
