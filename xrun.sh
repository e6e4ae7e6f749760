n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
W="bench wakes --runs 1 --cores 8 --tenants 3000 --idle-after 8s"
X="bench wakes --runs 1 --cores 8 --tenants 6000 --rate 15000 --idle-after 6s"
S="bench stampede --runs 1 --cores 8 --large-mb 20 --tenants 5000"
O="bench overload --runs 1 --cores 4 --tenants 2000 --times 10 --kill --duration 16s"
M="bench overload --runs 1 --tenants 250 --duration 14s --mbit 4 --peak 1400 --kill --times 10"
i=0
IFS='|' read -ra jobs <<< "$(sed -n "$((n+1))p" xjobs)"
k=$((32/${#jobs[@]}))
for j in "${jobs[@]}"; do
 ( echo "## $j"; eval "timeout 100 taskset -c $((i*k))-$((i*k+k-1)) env $j" > /tmp/o$i 2>&1; grep -oE '(post|other), answers.*' /tmp/o$i | sed -E 's/.*://; /[$]O/!s/[0-9]+\///g'; sed -n '/target  *run 1/,$p' /tmp/o$i | tail -n +2 | sed -E 's/ MISSED//; s/^(.{0,9}).*  ([^ ]+) *$/\1=\2/' | cut -c1-90 | tr -d ' ' | tr '\n' ' '; grep -q '^books' /tmp/o$i || tail -2 /tmp/o$i; echo ) > /tmp/r$i &
 i=$((i+1))
done; wait; cat /tmp/r?; rm /tmp/r?
