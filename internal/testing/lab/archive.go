package lab

import "path/filepath"

// archive turns archiving on, with a directory beside the replicas', and waits for a backup.
func (d *stepRun) archive() error {
	operator, err := d.operator(d.runningAddresses()...)
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := operator.SetArchive(d.ctx, "file://"+d.archiveDir(), nil); err != nil {
		return err
	}
	_, err = operator.Backup(d.ctx)
	return err
}

func (l *lab) archiveDir() string { return filepath.Join(l.workspace.dir, "archive") }
