package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/operator/maintenance"
)

func drainCommand() *cobra.Command {
	var target targetFlags
	var consent consentFlags
	cmd := &cobra.Command{
		Use:   "drain SITE",
		Short: "Take a site out of the voting set, so that it can be stopped",
		Long: `Take a site out of the voting set, with no error for any client. If it leads, it
hands over first. It keeps following the log while it runs, and stays out, through
any restart, until ` + "`holdout undrain`" + `.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			if _, isEntry := client.Cluster.Entry(args[0]); isEntry {
				return fmt.Errorf("%s is an entry point, which needs no drain: ask `holdout safe-to-stop`, and stop its processes", args[0])
			}
			if err := consent.confirmWithout(cmd, client, args[0]); err != nil {
				return err
			}
			if err := maintenance.Drain(cmd.Context(), client, args[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is drained, and can be stopped. `holdout undrain %[1]s` lets it vote again.\n", args[0])
			return err
		},
	}
	target.register(cmd)
	consent.register(cmd)
	return cmd
}

func undrainCommand() *cobra.Command {
	var target targetFlags
	cmd := &cobra.Command{
		Use:   "undrain SITE",
		Short: "Let a drained site vote again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			if err := maintenance.Undrain(cmd.Context(), client, args[0]); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is not drained any more, and will vote once it has caught up and been healthy for 5 s.\n", args[0])
			return err
		},
	}
	target.register(cmd)
	return cmd
}

func handoverCommand() *cobra.Command {
	var target targetFlags
	var auto bool
	cmd := &cobra.Command{
		Use:   "handover [SITE]",
		Short: "Move the lead to another site",
		Long: `Move the lead to SITE, or to the best placed of the other voters, with no error for
any client. The lead then stays there although another site might be faster, until the
next election or --auto. It still moves if that site fails, or loses links or stores.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			if auto && len(args) > 0 {
				return errors.New("give a site or --auto, not both")
			}
			if auto {
				if err = maintenance.FreeLead(cmd.Context(), client); err == nil {
					_, err = fmt.Fprintln(cmd.OutOrStdout(), "The lead moves to wherever writes are fastest again.")
				}
				return err
			}
			leader, err := maintenance.HandOver(cmd.Context(), client, strings.Join(args, ""))
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s leads. The lead will not move for speed until the next election, or `holdout handover --auto`.\n", leader)
			}
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&auto, "auto", false, "let the cluster choose the fastest leader again")
	return cmd
}

func vouchCommand() *cobra.Command {
	var target targetFlags
	var consent consentFlags
	cmd := &cobra.Command{
		Use:   "vouch PLACE...",
		Short: "Give your word that a restarted voter's disk is current",
		Long: `Give your word that the log or witness at each PLACE runs on its newest disk. Use it
when ` + "`holdout status`" + ` names this command: voters have restarted, and those that could
confirm their disks stay away. Your word holds until that process next starts.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, places []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			doubt, err := maintenance.FindDoubt(cmd.Context(), client, places)
			if err != nil {
				return err
			}
			if err := consent.confirm(cmd, doubt.Warning(), strings.Join(places, " ")); err != nil {
				return err
			}
			status, err := doubt.Vouch(cmd.Context(), client)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), status.Headline())
			}
			return err
		},
	}
	target.register(cmd)
	consent.register(cmd)
	return cmd
}
