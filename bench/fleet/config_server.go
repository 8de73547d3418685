package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
)

const meanPushInterval = time.Minute

// startConfigServer creates the audit log of configuration pushes, and forwards it.
func (f *fleet) startConfigServer() error {
	file, err := os.Create(filepath.Join(f.directory, "config-server.log"))
	if err != nil {
		return err
	}
	f.cleanups, f.auditLog = append(f.cleanups, func() { file.Close() }), log.New(file, "", log.LstdFlags|log.LUTC)
	return f.startLogForwarder("config-server", "config-server-1", file.Name())
}

// pushSetting publishes change as a new revision of service. assignment describes it in the audit log.
func (f *fleet) pushSetting(service, assignment string, change func(*settings)) error {
	revision := fmt.Sprintf("%08x", rand.Uint32())
	f.auditLog.Printf("published %s for %s: %s", revision, service, assignment)
	return f.settings.publishChange(func(s *settings) {
		s.Revisions[service] = revision
		change(s)
	})
}

// pushHarmlessSettings pushes settings that no service uses to random services, until ctx ends.
func (f *fleet) pushHarmlessSettings(ctx context.Context) error {
	for admission.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(meanPushInterval))) == nil {
		assignment := fmt.Sprint(pickRandom("maxIdleSeconds", "bannerId", "batchSize"), "=", rand.IntN(500))
		if err := f.pushSetting(pickRandom(instances...).service, assignment, func(*settings) {}); err != nil {
			return err
		}
	}
	return nil
}
