# Bash completion for tallyrun. It reads --help, so it knows whatever the installed program does.

_tallyrun_commands() { sed -n '/^Subcommands:/,/^$/s/^  \([a-z-]\+\).*/\1/p' <<<"$1"; }

_tallyrun() {
  local word help command=("$1") current=${COMP_WORDS[COMP_CWORD]}
  help=$("$1" --help 2>/dev/null)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    _tallyrun_commands "$help" | grep -qxF -- "$word" || break
    command+=("$word")
    help=$("${command[@]}" --help 2>/dev/null)
  done

  local choices
  if [[ $current == -* ]]; then
    choices=$(sed -n 's/^  \(-.,\)\?\(--[a-z-]\+\).*/\2/p' <<<"$help")
  elif [[ $3 == --* ]]; then
    choices=$(grep -F -- "  $3 " <<<"$help" | sed -n 's/.*{\(.*\)}.*/\1/p' | tr , ' ')
  else
    choices=$(_tallyrun_commands "$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$choices" -- "$current")
}

complete -o default -F _tallyrun tallyrun
