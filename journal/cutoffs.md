# Ending the tokens that only a time tells apart

## The problem

Paddock's own tokens carry a number, which an [ending](endings.md) can name. An identity provider's carry a tenant's name, a subject and a time in whole seconds. So all that can end them is a *cutoff*: a time before which they are refused.
Three events drew one by their machine's clock, or none at all, and five bugs came of that.

## The rule

`base/call/cutoff.go` has all of it. A cutoff is the latest time that the machines' votes allow, so no one wrong clock puts it early. The call that has drawn it answers only at the next whole second.

| Event | Its cutoff is kept in | And holds for |
|---|---|---|
| A revocation | The tenant's settings | That tenant, or one of its subjects |
| A name's next tenant, or one from a backup | Its settings | That tenant |
| An issuer's removal | The ending, and then the issuer's next entry | That URL and audience |
| A restored cluster | Each issuer that is added | All of its tokens |
| An accepted loss of storage | An ending with no name, and each issuer of tenants' tokens | All tenants' tokens, even of an issuer that is added later |

Every cutoff of an issuer is an ending too, and an issuer that has none in the ring gets it from those. We first kept some only in the ring, which a worker of 0.6.0 rewrites without them, and from which an issuer may be missing when a loss is accepted.

## Options

| Option | |
|---|---|
| Give every issuer the cutoff of its addition | It needs no memory. But users who are signed in when Paddock first gets their provider would be refused. It is now only the fallback, for when a removal may have been forgotten |
| Keep removed issuers in the ring | Release 0.6.0 drops the fields that it doesn't know there, and an old copy of storage has none. An ending had two unused fields, which every node passes on |
| After a restore or a loss, give only new tenants a cutoff | Our first plan. But storage that goes back may also give a name back to its earlier holder, whose books the later one's tokens would open |
| Refuse a revocation while two clocks disagree | Tenants' own tokens need no time, and a revocation is urgent. The later clock decides. If it was the wrong one, a second revocation mends that |
| Keep the cutoff apart from the epoch | It needs a new format of the settings and of three messages. Instead, revoking all tokens may lower an epoch that is over a minute ahead |

## Cost

Users sign in again after `restore-cluster` and after `accept-loss --all` or `--stores`, even if only workers were lost. With an issuer, a revocation and the creation of a tenant under a used name take up to a second longer.

Nodes may still keep the ending of a misdated epoch, so `accept-loss --all` may revoke that tenant's tokens once more. And if storage goes back to a misdated epoch whose time has come meanwhile, it doesn't repeat the revocation that had lowered that.

## What it can't do

It trusts the provider's clock. One that is ahead, by up to the minute that Paddock allows, makes tokens that outlast a cutoff. One that is behind, or a provider that backdates `iat`, has new tokens refused for that long.
A file that is imported under a name that is new in its cluster takes all the tokens of that cluster's issuers for that name, since nothing says that it was a tenant's.
