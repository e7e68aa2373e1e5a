package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// purposeFlags say what a new log on old history is for. There is no default, because a rehearsal
// under the real cluster's name could take that cluster's replicas, clients and archive.
type purposeFlags struct {
	Replaces string `xor:"purpose" placeholder:"LOG" help:"The id of the log that the new log takes the place of, in the real cluster. The plan prints it."`
	Drill    string `xor:"purpose" placeholder:"NAME" help:"Make a rehearsal or a test copy instead: a separate cluster with this name, and with no archive."`
}

// checkDrill refuses a name that would not keep a drill apart from the cluster that it copies.
func (f purposeFlags) checkDrill(cluster string) error {
	if f.Drill == cluster {
		return fmt.Errorf("a drill needs another name than the cluster that it copies: give --drill %s", drillName(cluster))
	}
	if f.Drill != "" && !config.IsClusterName(f.Drill) {
		return fmt.Errorf("--drill takes a name of up to 63 lower-case letters, digits and hyphens, such as %s", drillName(cluster))
	}
	return nil
}

// checkReplaces refuses a --replaces that names none of some logs. The last is the one that the cluster ran last.
func (f purposeFlags) checkReplaces(logs ...vsr.LogID) error {
	named := func(log vsr.LogID) bool { return strings.EqualFold(f.Replaces, log.String()) }
	if f.Replaces == "" || slices.ContainsFunc(logs, named) {
		return nil
	}
	return fmt.Errorf("--replaces names log %s, but this is the history of log %v: check that it is the cluster that you mean, and then give --replaces %[2]v",
		f.Replaces, logs[len(logs)-1])
}

// checkGiven fails unless one of the flags is given.
func (f purposeFlags) checkGiven(cluster string, log vsr.LogID) error {
	if f == (purposeFlags{}) {
		return fmt.Errorf("say what the new log is for: run the same command with%s", choiceOfPurpose("", cluster, log))
	}
	return nil
}

// toGoAhead returns the end of the sentence "run the same command with", for a plan.
func (f purposeFlags) toGoAhead(cluster string, log vsr.LogID) string {
	if f == (purposeFlags{}) {
		return choiceOfPurpose("--accept-data-loss ", cluster, log)
	}
	return " --accept-data-loss"
}

func choiceOfPurpose(otherFlags, cluster string, log vsr.LogID) string {
	return fmt.Sprintf("\n  %s--replaces %v\nif the new log is to take the place of that log in cluster %q, or with\n  %[1]s--drill %[4]s\n"+
		"for a rehearsal or a test copy, which becomes a separate cluster", otherFlags, log, cluster, drillName(cluster))
}

// drillName suggests a name for a drill of a cluster.
func drillName(cluster string) string { return fmt.Sprintf("%.57s-drill", cluster) }

// printDrillSteps says how to run the drill whose first directory is a slot's.
func printDrillSteps(name string, slot vsr.Slot, log vsr.LogID) {
	fmt.Printf("This is a drill: cluster %q has no archive, and takes no certificate of the real cluster.\n", name)
	fmt.Printf("Write a cluster file with cluster = %q, the same slots, and other addresses and certs, and run `ledgerlog certs` on it.\n", name)
	printFoundingStep(slot, log)
}

// handOverToInit ends a command that has begun a log on history. It spends any permit that `certs` has left where a cluster file says,
// because that cluster is not to get an empty ledger. The file need not exist, and its certificates may be on another machine.
func handOverToInit(configPath string, slot vsr.Slot, log vsr.LogID) {
	if cluster, err := findCluster(configPath); err == nil {
		_, _ = spendPermit(cluster.Certs, time.Now())
	}
	printFoundingStep(slot, log)
}

// printFoundingStep names the log, so that `init` founds no empty ledger if the replica is started on the wrong directory.
func printFoundingStep(slot vsr.Slot, log vsr.LogID) {
	fmt.Printf("Start replica %d on this directory and every other replica on a new one, and then run `ledgerlog init --log-id %v`.\n", slot, log)
}
