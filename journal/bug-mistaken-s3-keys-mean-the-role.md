# A mistake in the S3 keys made backups run as the machine's role

Index: backups | the role is used only if nobody has tried to give keys

**Who found it.** An independent model reviewing the code.

**How it showed.** A mistyped name in the credentials file gave "there are no S3 credentials". On a machine with a role, a wrong `AWS_PROFILE` or an unreadable file gave no error at all. A `credential_process` had no timeout.

**Cause.** We tested an error that the library's `Chain` never returns: it drops those of its providers.

**Fix.** The two providers are called directly. A profile without keys is an error if somebody meant it: a variable names it or its file, the credentials file has it, or the config file has a line in it about keys or roles.
Half a pair in the environment is an error too. A profile that gives nothing for 20 s is an outage, and later calls wait for the same read, so hanging processes do not pile up.

Returning every error of the provider would not do. It also fails without a home folder, under the systemd unit's `ProtectHome`, and for a file with only other profiles, and AWS's own tools use the role in those cases.
Nor can its words be repeated, since the parser quotes the line that it cannot read, which may be a secret.

Our first version looked only for a section named `default`, and at the config file only if the library had failed. A model that tested it still got the role with keys before any section or under `[Default]`, with a `role_arn`, and with a missing `AWS_CONFIG_FILE`.
Keys under a wholly different name still mean the role, since nothing tells that from a profile for another purpose.

**Cost.** A named profile that has only a region used to mean the role, and is now refused.

**Tests.** `TestAMistakeInTheKeysIsAnErrorAndNotTheRole`, whose role is a server on loopback, and `TestAProfileThatHangsIsAnOutage`.
