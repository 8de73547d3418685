package health

import "github.com/epochstore/epochstore/client"

func (a *assessment) assessRestores(inputs Inputs) {
	var awaitingNames, withoutPointNames, rollbackKeys []string
	for _, node := range inputs.Nodes {
		failures := inputs.Failures[node.Name].Storage
		if failures.AwaitsRestore {
			awaitingNames = append(awaitingNames, node.Name)
		}
		if failures.RollbackKey != "" {
			rollbackKeys = []string{failures.RollbackKey}
		}
		if failures.LacksRestorePoint {
			withoutPointNames = append(withoutPointNames, node.Name)
		}
	}
	a.addProblem(client.SeverityCritical, "awaiting_restore", awaitingNames,
		"The cluster is new, and its bucket has another cluster's backup or has not answered. "+
			"Nodes that refuse writes: %s.",
		`Run "epochstore admin restore", or "epochstore admin start-empty" to do without the backup.`, &a.Writable)
	a.addProblem(client.SeverityCritical, "backup_failing", rollbackKeys,
		"The cluster has started from old copies of its data directories, and lacks data that the backup %s has.",
		"Restore that backup into a new cluster, or delete its key to give up that data.")
	a.addProblem(client.SeverityWarning, "no_restore_point", withoutPointNames,
		"No backup has a restore point, so a restore would lack every part without an object. Reported by %s.",
		`Run "epochstore admin finalize-upgrade" after an upgrade, and wait until no part awaits its upload.`)
}
