package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func newAllCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "all",
		Short: "Run investigations, ingest and reads in turn",
		Args:  cobra.NoArgs,
		RunE: func(all *cobra.Command, _ []string) (err error) {
			for _, benchmark := range []*cobra.Command{
				newInvestigationsCommand(), newIngestCommand(), newReadsCommand(),
			} {
				arguments := []string{} // Nil would select the arguments of the process.
				all.Flags().Visit(func(flag *pflag.Flag) {
					if benchmark.Flags().Lookup(flag.Name) != nil {
						arguments = append(arguments, "--"+flag.Name, flag.Value.String())
					}
				})
				fmt.Printf("\n## %s\n", benchmark.Name())
				benchmark.SetArgs(arguments)
				benchmark.SilenceUsage, benchmark.SilenceErrors = true, true
				err = errors.Join(err, benchmark.ExecuteContext(all.Context()))
			}
			return err
		},
	}
	new(peerExecutables).register(command.Flags())
	command.Flags().String("corpus", "",
		"directory of the corpus for the ingest benchmark (default: the simulated fleet)")
	command.Flags().String("executable", "", "epochstore binary to measure (default: built from this checkout)")
	return command
}
