package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"github.com/ledgerlog/ledgerlog/client"
)

// A statementRow is a line, or the opening or closing balance.
type statementRow interface {
	fmt.Stringer
	cells() statementCells
}

// A statementPrinter prints the rows of a statement. Formatting takes longer than reading, so it divides each page among the processors.
type statementPrinter struct {
	account client.ID
	format
	csv    bool
	begun  bool // the headings of CSV have been printed
	shares []rowBuffer
}

// A rowBuffer holds some consecutive rows as text.
type rowBuffer struct {
	bytes.Buffer
	csv *csv.Writer
	err error
}

// minShareLines is how many lines are worth a goroutine, and maxShares is where more goroutines stopped helping.
const minShareLines, maxShares = 256, 8

func newStatementPrinter(account client.ID, f format, asCSV bool) (*statementPrinter, error) {
	if asCSV && f.JSON {
		return nil, errors.New("choose either --csv or --json")
	}
	p := &statementPrinter{account: account, format: f, csv: asCSV, shares: make([]rowBuffer, min(runtime.GOMAXPROCS(0), maxShares))}
	for i := range p.shares {
		p.shares[i].csv = csv.NewWriter(&p.shares[i])
	}
	return p, nil
}

func (p *statementPrinter) printBalance(b statementBalance) error {
	return p.printRows(1, func(int) statementRow { return b })
}

func (p *statementPrinter) printLines(lines []client.StatementLine, currency string) error {
	return p.printRows(len(lines), func(i int) statementRow { return lineOf(&lines[i], p.account, currency) })
}

func (p *statementPrinter) printRows(count int, row func(i int) statementRow) error {
	shares := p.shares[:min(count/minShareLines+1, len(p.shares))]
	if p.csv && !p.begun {
		shares[0].err, p.begun = shares[0].csv.Write(statementColumns), true
	}
	var formatting sync.WaitGroup
	for n := range shares {
		formatting.Go(func() {
			for i := count * n / len(shares); i < count*(n+1)/len(shares) && shares[n].err == nil; i++ {
				shares[n].err = p.add(&shares[n], row(i))
			}
			shares[n].csv.Flush()
		})
	}
	formatting.Wait()
	for n := range shares {
		if _, err := shares[n].WriteTo(os.Stdout); err != nil || shares[n].err != nil {
			return errors.Join(shares[n].err, err)
		}
	}
	return nil
}

func (p *statementPrinter) add(to *rowBuffer, row statementRow) error {
	if p.csv {
		return new(row.cells()).write(to.csv)
	}
	if p.JSON {
		return p.print(to, row)
	}
	to.WriteString(row.String())
	return to.WriteByte('\n')
}
