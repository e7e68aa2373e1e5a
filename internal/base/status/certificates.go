package status

func (o *Overview) adviseOnCertificates(witness *Replica) {
	for _, p := range witness.Peers {
		if p.CertificateExpired && !p.Absent {
			o.advise("The certificate of replica %d has expired, so it can make no new connection: renew it with `ledgerlog certs replica %[1]d`, or at your own authority.", p.Slot)
		}
	}
}
