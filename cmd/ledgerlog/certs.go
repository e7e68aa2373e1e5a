package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
	"github.com/ledgerlog/ledgerlog/internal/server/dev"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

type certsVerb struct {
	Config string `short:"c" env:"LEDGERLOG_CONFIG" placeholder:"FILE" help:"The cluster's description, which names the directory to write. By default ./cluster.toml."`

	Create   certsCreateVerb   `cmd:"" default:"1" help:"Make a cluster's authority, each replica's and front's certificate, and a client's for each role."`
	Client   certsClientVerb   `cmd:"" help:"Make or renew one client's certificate."`
	Replica  certsReplicaVerb  `cmd:"" help:"Renew one replica's certificate. It needs no restart."`
	Front    certsFrontVerb    `cmd:"" help:"Make or renew one front's certificate. It needs no restart."`
	Revoke   certsRevokeVerb   `cmd:"" help:"Have the cluster refuse every certificate that has so far been made for a client, a front or a replica."`
	Revoked  certsRevokedVerb  `cmd:"" help:"List the cluster's revocations."`
	Unrevoke certsUnrevokeVerb `cmd:"" help:"Take a name off that list. Its old certificates are good again."`
}

type certsCreateVerb struct{}

func (certsCreateVerb) Run(parent *certsVerb) error {
	cluster, err := config.Load(cmp.Or(parent.Config, dev.ConfigName))
	if err != nil {
		return err
	}
	if err := cluster.GenerateCertificates(); err != nil {
		return err
	}
	if err := (permit{Cluster: cluster.Name, Expires: time.Now().Add(permitLifetime).Truncate(time.Second)}).issue(cluster.Certs); err != nil {
		return err
	}
	fmt.Printf(`Wrote the certificates of cluster %q to %s. Hand them out like this:

  replica N    ca.crt, replica-N.crt and replica-N.key, kept off its data disk
  a front      ca.crt, and the .crt and .key of its name
  a client     ca.crt, and the .crt and .key of read, write or admin
  nobody       ca.key: lock it away until you need to make or renew another

%s lets 'ledgerlog init' found an empty ledger, once, within a day. Delete it if this cluster has a ledger already.
`, cluster.Name, cluster.Certs, permitName)
	return nil
}

type tokenFlag struct {
	Token string `help:"The token that 'certs revoked' lists for this name. Needed once, if the name was revoked from another directory."`
}

func (f tokenFlag) save(dir, name string) error {
	if f.Token == "" {
		return nil
	}
	return pki.SaveToken(dir, name, f.Token)
}

type certsClientVerb struct {
	Name string   `arg:"" help:"Names the files, and the client in --as."`
	Role pki.Role `required:"" help:"One of read, write and admin, of which each includes those before it. Or party-N, which may debit and read only the accounts of party N."`
	tokenFlag
}

func (v *certsClientVerb) Run(parent *certsVerb) error {
	cluster, err := findCluster(parent.Config)
	if err != nil {
		return err
	}
	if err := v.save(cluster.Certs, v.Name); err != nil {
		return err
	}
	if err := pki.IssueClient(cluster.Certs, v.Name, v.Role); err != nil {
		return err
	}
	fmt.Printf("Wrote %s.crt and %[1]s.key to %s, with the %s role.\n", v.Name, cluster.Certs, v.Role)
	return nil
}

type certsReplicaVerb struct {
	Slot vsr.Slot `arg:"" help:"The replica's slot, from 0."`
	tokenFlag
}

func (v *certsReplicaVerb) Run(parent *certsVerb) error {
	cluster, err := findCluster(parent.Config)
	if err != nil {
		return err
	}
	if err := cluster.CheckSlot(v.Slot); err != nil {
		return err
	}
	if err := v.save(cluster.Certs, pki.ReplicaName(int(v.Slot))); err != nil {
		return err
	}
	if err := pki.IssueReplica(cluster.Certs, int(v.Slot), cluster.Hosts()[v.Slot]); err != nil {
		return err
	}
	fmt.Printf("Wrote %s.crt and %[1]s.key to %s. Copy them over the replica's own.\n", pki.ReplicaName(int(v.Slot)), cluster.Certs)
	return nil
}

type certsFrontVerb struct {
	Name string `arg:"" help:"The name in its [[front]] table."`
	tokenFlag
}

func (v *certsFrontVerb) Run(parent *certsVerb) error {
	cluster, err := findCluster(parent.Config)
	if err != nil {
		return err
	}
	front, err := cluster.Front(v.Name)
	if err != nil {
		return err
	}
	if err := v.save(cluster.Certs, v.Name); err != nil {
		return err
	}
	if err := pki.IssueFront(cluster.Certs, v.Name, front.Host()); err != nil {
		return err
	}
	fmt.Printf("Wrote %s.crt and %[1]s.key to %s. Copy them and ca.crt to the front.\n", v.Name, cluster.Certs)
	return nil
}
