package main

import (
	"context"
	"os"
	"os/user"
	"slices"
	"strconv"
)

func (f *fleet) getDatabaseURL() string {
	return "postgres://shop@" + f.getAddress("postgres") + "/postgres?sslmode=disable"
}

func (f *fleet) startDatabases(ctx context.Context) error {
	redis := f.getServer("redis")
	err := redis.startCommand(ctx, f.programs["redis-server"], "--bind", "127.0.0.1",
		"--port", strconv.Itoa(redis.port), "--dir", f.directory, "--save", "", "--maxmemory", "32mb")
	if err != nil {
		return err
	}
	return f.startPostgres(ctx)
}

func (f *fleet) startPostgres(ctx context.Context) error {
	dataDirectory, err := os.MkdirTemp("", "epochstore-fleet-postgres-")
	if err != nil {
		return err
	}
	f.cleanups = append(f.cleanups, func() { os.RemoveAll(dataDirectory) })
	var prefix []string
	if os.Geteuid() == 0 { // PostgreSQL requires an unprivileged user.
		account, err := user.Lookup("nobody")
		if err != nil {
			return err
		}
		if err := runCommand(ctx, "chown", account.Uid, dataDirectory); err != nil {
			return err
		}
		prefix = []string{
			"setpriv", "--reuid", account.Uid, "--regid", account.Gid, "--clear-groups", "--pdeathsig", "keep",
		}
	}
	initialize := []string{f.programs["initdb"], "-D", dataDirectory, "--username=shop", "--auth=trust", "--no-sync"}
	if err := runCommand(ctx, slices.Concat(prefix, initialize)...); err != nil {
		return err
	}
	postgres := f.getServer("postgres")
	// Without fsync, the fleets and the cluster do not wait for each other's writes to the one disk.
	err = postgres.startCommand(ctx, append(prefix, f.programs["postgres"], "-D", dataDirectory, "-h", "127.0.0.1",
		"-p", strconv.Itoa(postgres.port), "--unix_socket_directories=", "--fsync=off",
		"--log_lock_waits=on", "--log_statement=ddl")...)
	if err != nil {
		return err
	}
	if err := retryUntilSuccess(ctx, func() error { return f.executeSQL(ctx, "SELECT 1") }); err != nil {
		return err
	}
	return f.executeSQL(ctx, `\include bench/fleet/schema.sql`)
}

func (f *fleet) executeSQL(ctx context.Context, statements string) error {
	return runCommand(ctx, f.programs["psql"], "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--command", statements,
		f.getDatabaseURL())
}

func (f *fleet) executeRedis(ctx context.Context, command ...string) error {
	argv := []string{f.programs["redis-cli"], "-e", "-u", "redis://" + f.getAddress("redis")}
	return runCommand(ctx, append(argv, command...)...)
}
